package iso20022

import (
	"regexp"
	"slices"
	"strings"
)

// elementCopier copies a parsed element of any version into a generated message. The copy is valid in the 2019 release
// whatever another firm wrote, because one invalid entry would make a whole statement unreadable.
type elementCopier struct {
	// remainder has a "Path=value" for each value that the copies lack.
	remainder []string
}

// amountPattern has the digit counts of the schema's amounts.
var amountPattern = regexp.MustCompile(`^([0-9]{1,13}(\.[0-9]{1,5})?|[0-9]{1,16}(\.[0-9]{1,2})?)$`)

// copyAs returns the valid part of source with another name, or nil. source may be nil.
func (c *elementCopier) copyAs(name string, source *element, typeName string) *element {
	if source == nil {
		return nil
	}
	return c.copyElement(source, &field{name: name, complexType: complexTypes[typeName]}, "")
}

func (c *elementCopier) copyElement(source *element, definition *field, parentPath string) *element {
	remainderCount := len(c.remainder)
	var copied *element
	if definition.complexType == nil {
		copied = copyLeaf(source, definition)
	} else {
		copied = c.copyChildren(source, definition, parentPath+source.name+"/")
	}
	if copied == nil {
		c.remainder = c.remainder[:remainderCount]
		c.addToRemainder(source, parentPath)
	}
	return copied
}

func copyLeaf(source *element, definition *field) *element {
	text := source.text
	if !definition.isValid(text) {
		text = source.getText()
	}
	if definition.typeName != typeAmount && definition.isValid(text) {
		return newText(definition.name, text)
	}
	if definition.typeName == typeAmount && amountPattern.MatchString(text) && currencyPattern.MatchString(source.currency) {
		return buildAmount(definition.name, text, source.currency)
	}
	return nil
}

func (c *elementCopier) copyChildren(source *element, definition *field, path string) *element {
	var copies []*element
	uncopied := slices.Clone(source.children)
	for _, childField := range definition.complexType.fields {
		if childField.isOtherRelease || definition.complexType.isChoice && len(copies) > 0 {
			continue
		}
		count := 0
		for index, child := range uncopied {
			if child == nil || getCurrentName(child.name) != childField.name || count == childField.maxCount {
				continue
			}
			uncopied[index] = nil
			if copied := c.copyElement(child, childField, path); copied != nil {
				copies, count = append(copies, copied), count+1
			}
		}
		if count == 0 && childField.isRequired {
			return nil
		}
	}
	for _, child := range uncopied {
		if child != nil {
			c.addToRemainder(child, path)
		}
	}
	return newElement(definition.name, copies...)
}

func (c *elementCopier) addToRemainder(source *element, parentPath string) {
	// The bound keeps the remainder within a multiple of the source's size.
	const maxPathLength = 100
	path := truncateText(parentPath+source.name, maxPathLength)
	if text := source.getText(); text != "" {
		c.remainder = append(c.remainder, strings.TrimSpace(path+"="+text+" "+source.currency))
	}
	for _, child := range source.children {
		c.addToRemainder(child, path+"/")
	}
}
