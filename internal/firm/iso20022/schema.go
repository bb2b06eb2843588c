package iso20022

import (
	_ "embed"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

//go:embed elements.txt
var elementTable string

// class says what the connector does with an element.
type class uint8

const (
	classCarried class = iota
	classHonored
	classRefused
)

// field is one child of a complex type.
type field struct {
	name  string
	class class
	// isOtherRelease is set if the 2019 release lacks the field. isRequired and maxCount are those of that release.
	isOtherRelease, isRequired bool
	maxCount                   int
	// typeName names either complexType, or the leaf type that isValid checks.
	typeName    string
	complexType *complexType
	isValid     func(string) bool
}

// complexType is the union of one type's versions.
type complexType struct {
	isChoice bool
	fields   []*field
}

// Names of leaf types.
const (
	typeAny      = "any" // any content, which is not examined
	typeAmount   = "amount"
	typeDecimal  = "decimal"
	typeBIC      = "bic"
	typeBoolean  = "boolean"
	typeDateTime = "dateTime"
	typeDate     = "date"
	typeTime     = "time"
	typeRate     = "rate"
	typeInteger  = "integer"
)

var leafTypes = map[string]func(string) bool{
	typeAny: isAnyText, "text": isAnyText,
	typeAmount: isDecimal, typeDecimal: isDecimal,
	typeBIC: bicPattern.MatchString, "uetr": uetrPattern.MatchString, "iban": ibanPattern.MatchString,
	"country": countryPattern.MatchString, "currency": currencyPattern.MatchString,
	typeInteger: regexp.MustCompile(`^[0-9]{1,18}$`).MatchString,
	typeRate:    regexp.MustCompile(`^([0-9]{1,3}(\.[0-9]{1,8})?|[0-9]\.[0-9]{1,10})$`).MatchString,
	"lei":       regexp.MustCompile(`^[A-Z0-9]{18}[0-9]{2}$`).MatchString,
	"phone":     regexp.MustCompile(`^\+[0-9]{1,3}-[0-9()+\-]{1,30}$`).MatchString,
	"code":      regexp.MustCompile(`^[a-zA-Z0-9]{4}$`).MatchString,
	typeBoolean: newCodeCheck("true/false/1/0"),
	typeDate:    newTimeCheck(dateLayout), typeTime: newTimeCheck(timeLayout), typeDateTime: newTimeCheck(dateTimeLayout),
}

func isAnyText(string) bool { return true }

func newCodeCheck(list string) func(string) bool {
	codes := strings.Split(list, "/")
	return func(text string) bool { return slices.Contains(codes, text) }
}

func newTimeCheck(layout string) func(string) bool {
	return func(text string) bool {
		_, _, err := parseTime(layout, text)
		return err == nil
	}
}

var complexTypes = parseElementTable(elementTable)

func parseElementTable(table string) map[string]*complexType {
	fieldPattern := regexp.MustCompile(`^([+-]?)(~?)(\w+)(!?)(\*[0-9]*)?:(\S+)$`)
	types := make(map[string]*complexType)
	for line := range strings.Lines(strings.ReplaceAll(table, "\n  ", " ")) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		parsed := &complexType{isChoice: words[1] == "|"}
		for _, word := range words[2:] {
			parts := fieldPattern.FindStringSubmatch(word)
			parsed.fields = append(parsed.fields, &field{
				name: parts[3], class: map[string]class{"+": classHonored, "-": classRefused}[parts[1]],
				isOtherRelease: parts[2] != "", isRequired: parts[4] != "", maxCount: parseMaxCount(parts[5]), typeName: parts[6],
			})
		}
		types[words[0]] = parsed
	}
	for _, parsed := range types {
		for _, child := range parsed.fields {
			if child.complexType = types[child.typeName]; child.complexType == nil {
				child.isValid = newLeafCheck(child.typeName)
			}
		}
	}
	return types
}

func parseMaxCount(text string) int {
	if text == "" {
		return 1
	}
	if count, err := strconv.Atoi(text[1:]); err == nil {
		return count
	}
	return math.MaxInt
}

func newLeafCheck(typeName string) func(string) bool {
	if maxLength, err := strconv.Atoi(typeName); err == nil {
		return func(text string) bool { return text != "" && utf8.RuneCountInString(text) <= maxLength }
	}
	if strings.Contains(typeName, "/") {
		return newCodeCheck(typeName)
	}
	if leafTypes[typeName] == nil {
		panic("elements.txt has the unknown type " + typeName)
	}
	return leafTypes[typeName]
}

// findField returns the field of child, or nil. One name can be a leaf in one version and complex in another.
func (c *complexType) findField(child *element) (found *field) {
	if c == nil {
		return nil
	}
	for _, candidate := range c.fields {
		if candidate.name != child.name {
			continue
		}
		if (candidate.complexType != nil) == (len(child.children) > 0) {
			return candidate
		}
		found = candidate
	}
	return found
}

// getCurrentName returns the name that later releases have for an element of an earlier one.
func getCurrentName(name string) string {
	switch name {
	case "BIC":
		return "BICFI"
	case "BICOrBEI":
		return "AnyBIC"
	case "AdmstnZn":
		return "AdmstnZone"
	}
	return name
}
