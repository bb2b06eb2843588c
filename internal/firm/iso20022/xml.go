// Package iso20022 reads the messages of Kind, with or without an envelope, and writes pacs.002, pacs.008,
// pacs.004, camt.029, camt.056 and camt.052 to camt.054. Amounts stay decimal text. docs/iso20022.md describes the behavior.
package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"strings"
)

const whitespace = " \t\r\n"

// element is a node of a parsed or generated document. The methods that read accept a nil element.
type element struct {
	name string
	// namespace is empty in a generated element that has its parent's.
	namespace           string
	currency            string // the attribute Ccy
	text                string
	children            []*element
	hasUnknownAttribute bool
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

// getText returns the text at path without surrounding whitespace.
func (e *element) getText(path ...string) string {
	if found := e.findChild(path...); found != nil {
		return strings.Trim(found.text, whitespace)
	}
	return ""
}

func (e *element) isTrue(path ...string) bool {
	text := e.getText(path...)
	return text == "true" || text == "1"
}

// countElements counts the element and its descendants, if they have name.
func (e *element) countElements(name string) (count int) {
	if e.name == name {
		count++
	}
	for _, child := range e.children {
		count += child.countElements(name)
	}
	return count
}

// countBytes returns the length of the element's tags and unescaped text.
func (e *element) countBytes() int {
	byteCount := 2*len(e.name) + len("<></>") + len(e.currency) + len(e.text)
	for _, child := range e.children {
		byteCount += child.countBytes()
	}
	return byteCount
}

// withChildren returns a copy of the element with other children.
func (e *element) withChildren(children ...*element) *element {
	copied := &element{name: e.name, namespace: e.namespace}
	copied.addChildren(children...)
	return copied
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
	if text == "" || checkText(name, text) != nil {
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

func (e *element) writeTo(output *bytes.Buffer, parentNamespace string) {
	e.writeOpening(output, parentNamespace)
	output.WriteString("</")
	output.WriteString(e.name)
	output.WriteByte('>')
}

// writeOpening writes all of the element but its end tag.
func (e *element) writeOpening(output *bytes.Buffer, parentNamespace string) {
	namespace := cmp.Or(e.namespace, parentNamespace)
	output.WriteByte('<')
	output.WriteString(e.name)
	if namespace != parentNamespace {
		writeAttribute(output, "xmlns", namespace)
	}
	if e.currency != "" {
		writeAttribute(output, "Ccy", e.currency)
	}
	output.WriteByte('>')
	writeEscaped(output, e.text)
	for _, child := range e.children {
		child.writeTo(output, namespace)
	}
}

func writeAttribute(output *bytes.Buffer, name, value string) {
	output.WriteString(" " + name + `="`)
	writeEscaped(output, value)
	output.WriteByte('"')
}

func writeEscaped(output *bytes.Buffer, text string) {
	if text != "" {
		_ = xml.EscapeText(output, []byte(text)) // A bytes.Buffer does not fail.
	}
}

const namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

func newDocument(messageName string, body *element) *element {
	return &element{name: "Document", namespace: namespacePrefix + messageName, children: []*element{body}}
}

func encodeRoot(root *element) []byte {
	output := bytes.NewBufferString(xml.Header)
	root.writeTo(output, "")
	output.WriteByte('\n')
	return output.Bytes()
}
