package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits of a document.
const (
	MaxDocumentBytes = 4 << 20
	MaxDepth         = 32
	MaxElements      = 200_000
	MaxTransactions  = 5000

	maxAttributes     = 64
	maxNamespaceBytes = 256
	// maxEqualsSigns bounds the attributes that the decoder allocates before maxAttributes can be checked.
	maxEqualsSigns = 1024
)

const schemaInstanceNamespace = "http://www.w3.org/2001/XMLSchema-instance"

var (
	encodingPattern         = regexp.MustCompile(`encoding\s*=\s*["']([^"']*)`)
	plainDeclarationPattern = regexp.MustCompile(`^<\?xml version=("1\.0"|'1\.0')( encoding=("(?i:utf-8)"|'(?i:utf-8)'))?( standalone="(yes|no)")? ?\?>$`)
	plainStartTagPattern    = regexp.MustCompile(`^<[\w.:-]+([ \t\r\n]+(Ccy="[A-Z]{3}"|\w+:schemaLocation="[^"&]*"|` +
		`xmlns(:([a-wyzA-WYZ]\w*|xs\w*))?="(urn:[\w.:]+|http://www\.w3\.org/2001/XMLSchema(-instance)?)"))*[ \t\r\n]*/?>$`)
	byteOrderMark = []byte("\ufeff")
)

// tree is a parsed document.
type tree struct {
	root *element
	// isPlain is set if the source has only elements, text and known attributes, in a syntax that all parsers read alike.
	isPlain bool
	// fault is set if another parser may read other values than this one.
	fault error
}

// treeParser builds the tree of one document.
type treeParser struct {
	tree
	open         []*element
	text         []byte // since the last tag
	elementCount int
}

// parseTree accepts one UTF-8 document without a document type, so it expands no entity and reads nothing else.
func parseTree(data []byte) (*tree, error) {
	if len(data) > MaxDocumentBytes {
		return nil, fmt.Errorf("the document has %d bytes, expected at most %d", len(data), MaxDocumentBytes)
	}
	data = bytes.TrimPrefix(data, byteOrderMark)
	if err := checkTagLengths(data); err != nil {
		return nil, err
	}
	decoder := xml.NewDecoder(bytes.NewReader(data))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errors.New("ISO 20022 requires UTF-8") }
	parser := treeParser{tree: tree{isPlain: true}}
	for {
		start := decoder.InputOffset()
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = parser.addToken(token, data[start:decoder.InputOffset()], start == 0)
		}
		if err != nil {
			return nil, err
		}
	}
	if parser.root == nil {
		return nil, errors.New("the body has no XML element")
	}
	return &parser.tree, parser.discardWhitespace()
}

// checkTagLengths relies on a start tag containing no "<".
func checkTagLengths(data []byte) error {
	for part := range bytes.SplitSeq(data, []byte("<")) {
		if len(part) > maxEqualsSigns && part[0] != '!' && bytes.Count(part, []byte("=")) > maxEqualsSigns {
			return fmt.Errorf("element %.40q has more than %d equals signs, expected at most %d attributes", part, maxEqualsSigns, maxAttributes)
		}
	}
	return nil
}

func (p *treeParser) addToken(token xml.Token, source []byte, isFirst bool) error {
	switch token := token.(type) {
	case xml.StartElement:
		p.isPlain = p.isPlain && (len(token.Attr) == 0 || plainStartTagPattern.Match(source))
		return p.openElement(token)
	case xml.EndElement:
		if closed := p.open[len(p.open)-1]; len(closed.children) == 0 && len(bytes.Trim(p.text, whitespace)) > 0 {
			closed.text, p.text = string(p.text), p.text[:0]
		}
		p.open = p.open[:len(p.open)-1]
		return p.discardWhitespace()
	case xml.CharData:
		// The decoder accepts a reference outside the root element, and replaces one to a surrogate.
		if hasReference := bytes.IndexByte(source, '&') >= 0; source[0] == '<' || hasReference && (len(p.open) == 0 || bytes.ContainsRune(token, utf8.RuneError)) {
			p.isPlain = false
		}
		p.text = append(p.text, token...)
	case xml.Comment:
		p.isPlain = false
	case xml.ProcInst:
		p.isPlain = p.isPlain && isFirst && plainDeclarationPattern.Match(source)
		// The decoder misses an encoding with spaces around its equals sign.
		if match := encodingPattern.FindSubmatch(token.Inst); strings.EqualFold(token.Target, "xml") && match != nil && !strings.EqualFold(string(match[1]), "UTF-8") {
			p.fault = fmt.Errorf("the declared encoding is %.40q, but ISO 20022 requires UTF-8", match[1])
		}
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

func (p *treeParser) openElement(token xml.StartElement) error {
	opened := &element{name: token.Name.Local, namespace: token.Name.Space}
	switch p.elementCount++; {
	case p.elementCount > MaxElements:
		return fmt.Errorf("the document has more than %d elements", MaxElements)
	case len(p.open) >= MaxDepth:
		return fmt.Errorf("the document is more than %d elements deep", MaxDepth)
	case len(token.Attr) > maxAttributes:
		return fmt.Errorf("element %.40s has %d attributes, expected at most %d", opened.name, len(token.Attr), maxAttributes)
	case len(opened.namespace) > maxNamespaceBytes:
		return fmt.Errorf("the namespace of element %.40s has %d bytes, expected at most %d", opened.name, len(opened.namespace), maxNamespaceBytes)
	case strings.Contains(opened.name, ":"):
		return fmt.Errorf("element name %.40q starts or ends with a colon", opened.name)
	case len(p.open) > 0:
		parent := p.open[len(p.open)-1]
		parent.children = append(parent.children, opened)
		p.isPlain = p.isPlain && opened.namespace == parent.namespace
	case p.root != nil:
		return fmt.Errorf("the document has the second root element %.40s; an AppHdr and its Document need an envelope", opened.name)
	default:
		p.root = opened
	}
	p.open = append(p.open, opened)
	p.readAttributes(opened, token.Attr)
	return p.discardWhitespace()
}

func (p *treeParser) readAttributes(opened *element, attributes []xml.Attr) {
	for index, attribute := range attributes {
		name := attribute.Name
		if p.fault == nil && slices.ContainsFunc(attributes[:index], func(earlier xml.Attr) bool { return earlier.Name == name }) {
			p.fault, p.isPlain = fmt.Errorf("element %.40s repeats the attribute %.40s", opened.name, name.Local), false
		}
		switch {
		case name == xml.Name{Local: "Ccy"}:
			opened.currency = cmp.Or(opened.currency, attribute.Value)
		case name == xml.Name{Local: "xmlns"}, name.Space == "xmlns", name.Space == schemaInstanceNamespace && name.Local != "nil":
		default:
			opened.hasUnknownAttribute, p.isPlain = true, false
		}
	}
}
