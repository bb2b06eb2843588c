// Package iso20022 reads pacs.008, pacs.004 and pacs.028, and writes pacs.002, pacs.008, camt.053 and camt.054.
// Amounts stay decimal text.
package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Limits of a document.
const (
	MaxDocumentBytes = 4 << 20
	MaxDepth         = 32
	MaxElements      = 200_000
	MaxTransactions  = 5000
)

// element is a node of a parsed or generated document. The methods that read accept a nil element.
type element struct {
	name      string
	namespace string
	currency  string // the attribute Ccy
	text      string
	children  []*element
	// In a parsed document, the element spans the bytes from start to end, and its content those from contentStart to contentEnd.
	start, contentStart, contentEnd, end int
}

// findChild follows path through the first child of each name.
func (e *element) findChild(path ...string) *element {
	if e == nil || len(path) == 0 {
		return e
	}
	for _, child := range e.children {
		if child.name == path[0] {
			return child.findChild(path[1:]...)
		}
	}
	return nil
}

func (e *element) listChildren(name string) (children []*element) {
	if e == nil {
		return nil
	}
	for _, child := range e.children {
		if child.name == name {
			children = append(children, child)
		}
	}
	return children
}

func (e *element) getText(path ...string) string {
	if found := e.findChild(path...); found != nil {
		return found.text
	}
	return ""
}

// appendCanonicalForm appends a form that is independent of indentation, comments, prefixes and character references.
func (e *element) appendCanonicalForm(buffer []byte) []byte {
	if e == nil {
		return append(buffer, 1)
	}
	// XML text cannot contain the bytes 0 and 1.
	for _, field := range []string{e.name, e.currency, e.text} {
		buffer = append(append(buffer, field...), 0)
	}
	for _, child := range e.children {
		buffer = child.appendCanonicalForm(buffer)
	}
	return append(buffer, 1)
}

const whitespace = " \t\r\n"

// treeParser builds the tree of one document.
type treeParser struct {
	root         *element
	open         []*element
	text         []byte // since the last tag
	elementCount int
}

// parseTree accepts one UTF-8 document without a document type, so it expands no entity and reads nothing else.
func parseTree(data []byte) (*element, error) {
	if len(data) > MaxDocumentBytes {
		return nil, fmt.Errorf("the document has %d bytes, expected at most %d", len(data), MaxDocumentBytes)
	}
	decoder := xml.NewDecoder(bytes.NewReader(data))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errors.New("ISO 20022 requires UTF-8") }
	var parser treeParser
	for {
		start := int(decoder.InputOffset())
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = parser.addToken(token, start, int(decoder.InputOffset()))
		}
		if err != nil {
			return nil, err
		}
	}
	if parser.root == nil {
		return nil, errors.New("the body has no XML element")
	}
	return parser.root, parser.discardWhitespace()
}

func (p *treeParser) addToken(token xml.Token, start, end int) error {
	switch token := token.(type) {
	case xml.StartElement:
		return p.openElement(token, start, end)
	case xml.EndElement:
		closed := p.open[len(p.open)-1]
		closed.contentEnd, closed.end = start, end
		if len(closed.children) == 0 {
			closed.text, p.text = string(bytes.Trim(p.text, whitespace)), p.text[:0]
		}
		err := p.discardWhitespace()
		p.open = p.open[:len(p.open)-1]
		return err
	case xml.CharData:
		if start == 0 {
			token = bytes.TrimPrefix(token, []byte("\ufeff"))
		}
		p.text = append(p.text, token...)
	case xml.Directive:
		return errors.New("the document has a DOCTYPE or another declaration, which is not accepted")
	}
	return nil
}

func (p *treeParser) discardWhitespace() error {
	if text := bytes.Trim(p.text, whitespace); len(text) > 0 {
		return fmt.Errorf("text %.40q is between elements", text)
	}
	p.text = p.text[:0]
	return nil
}

func (p *treeParser) openElement(token xml.StartElement, start, end int) error {
	opened := &element{name: token.Name.Local, namespace: token.Name.Space, start: start, contentStart: end}
	for _, attribute := range token.Attr {
		if attribute.Name != (xml.Name{Local: "Ccy"}) {
			continue
		}
		if opened.currency != "" {
			return fmt.Errorf("element %.40s repeats the attribute Ccy", opened.name)
		}
		opened.currency = attribute.Value
	}
	switch p.elementCount++; {
	case p.elementCount > MaxElements:
		return fmt.Errorf("the document has more than %d elements", MaxElements)
	case len(p.open) >= MaxDepth:
		return fmt.Errorf("the document is more than %d elements deep", MaxDepth)
	case len(p.open) > 0:
		parent := p.open[len(p.open)-1]
		parent.children = append(parent.children, opened)
	case p.root != nil:
		return errors.New("the document has a second root element")
	default:
		p.root = opened
	}
	p.open = append(p.open, opened)
	return p.discardWhitespace()
}

// newElement returns an element with the children that are not nil, or nil if there is none.
func newElement(name string, children ...*element) *element {
	parent := &element{name: name}
	parent.addChildren(children...)
	if len(parent.children) == 0 {
		return nil
	}
	return parent
}

func (e *element) addChildren(children ...*element) {
	for _, child := range children {
		if child != nil {
			e.children = append(e.children, child)
		}
	}
}

// newText returns the nested elements of path, such as "Rsn/Cd", or nil if text is empty.
func newText(path, text string) *element {
	if text == "" {
		return nil
	}
	if name, rest, isNested := strings.Cut(path, "/"); isNested {
		return newElement(name, newText(rest, text))
	}
	return &element{name: path, text: text}
}

// newValidText is newText, but returns nil for a text that the element's type does not allow.
func newValidText(name, text string) *element {
	if checkText(name, text) != nil {
		return nil
	}
	return newText(name, text)
}

// newLines divides text among elements of at most maxLength characters.
func newLines(name, text string, maxLength int) (lines []*element) {
	for characters := []rune(text); len(characters) > 0; {
		length := min(len(characters), maxLength)
		lines, characters = append(lines, newText(name, string(characters[:length]))), characters[length:]
	}
	return lines
}

func (e *element) writeTo(output *bytes.Buffer) {
	e.writeOpening(output)
	output.WriteString("</" + e.name + ">")
}

// writeOpening writes all of the element but its end tag.
func (e *element) writeOpening(output *bytes.Buffer) {
	output.WriteString("<" + e.name)
	if e.currency != "" {
		output.WriteString(` Ccy="` + e.currency + `"`)
	}
	output.WriteByte('>')
	_ = xml.EscapeText(output, []byte(e.text)) // A bytes.Buffer does not fail.
	for _, child := range e.children {
		child.writeTo(output)
	}
}

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	documentEnd     = "</Document>\n"
)

func startDocument(messageName string) *bytes.Buffer {
	return bytes.NewBufferString(xml.Header + `<Document xmlns="` + namespacePrefix + messageName + `">`)
}

func encodeDocument(messageName string, body *element) []byte {
	output := startDocument(messageName)
	body.writeTo(output)
	output.WriteString(documentEnd)
	return output.Bytes()
}
