package api

import (
	"mime"
	"slices"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/client/wire"
)

// listHeaderElements returns the comma-separated elements of every request header with name.
func (c *call) listHeaderElements(name string) (elements []string) {
	for _, value := range c.request.Header.Values(name) {
		for element := range strings.SplitSeq(value, ",") {
			elements = append(elements, strings.TrimSpace(element))
		}
	}
	return elements
}

// prefersMediaType reports whether Accept names mediaType with a weight above 0, and JSON with no greater one.
func (c *call) prefersMediaType(mediaType string) bool {
	var weight, jsonWeight float64
	for _, element := range c.listHeaderElements("Accept") {
		name, parameters, err := mime.ParseMediaType(element)
		if err != nil {
			continue
		}
		elementWeight := 1.0
		if text, hasWeight := parameters["q"]; hasWeight {
			elementWeight, _ = strconv.ParseFloat(text, 64) // an invalid weight is 0
		}
		switch name {
		case mediaType:
			weight = elementWeight
		case wire.MediaTypeJSON:
			jsonWeight = elementWeight
		}
	}
	return weight > 0 && weight >= jsonWeight
}

// hasPreference reports whether the Prefer header (RFC 7240) has the token name.
func (c *call) hasPreference(name string) bool {
	return slices.ContainsFunc(c.listHeaderElements("Prefer"), func(element string) bool { return strings.EqualFold(element, name) })
}
