package signers

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"

	pkcs11uri "github.com/stefanberger/go-pkcs11uri"

	"github.com/dovetail-clearing/dovetail/internal/keys"
)

const (
	maxURIBytes = 4096
	publicType  = "public"
)

var (
	pathAttributes = []string{
		"token", "manufacturer", "serial", "model", "slot-id", "slot-description", "slot-manufacturer",
		"library-manufacturer", "library-description", "library-version", "object", "id", "type",
	}
	queryAttributes = []string{"module-path", "module-name", "pin-source", "pin-value"}
	// These match pin-value and its misspellings, but not pin-source. A match ends with the quotation of its URI, or else at a separator
	// of an error message, so it covers a PIN with characters that lack their percent-encoding.
	quotedPINPattern = regexp.MustCompile(`(?i)("\s*pkcs11:(?:[^"]*?[?&;])??pin(?:.?value)?[=:])(?:\\.|[^"\\])*"`)
	pinPattern       = regexp.MustCompile(`(?im)(pin.?value[=:]|[?&;:]pin=).*?(" |: |"?$)`)
)

// RedactPIN removes the PIN of each URI in text, such as a message that quotes a command's argument.
func RedactPIN(text string) string {
	return pinPattern.ReplaceAllString(quotedPINPattern.ReplaceAllString(text, `${1}"`), "${1}REDACTED${2}")
}

// keyURI is a valid URI of a key.
type keyURI struct {
	*pkcs11uri.Pkcs11URI
	// description is the URI without its query, so it has no PIN.
	description string
	objectType  string
}

// parseURI returns errors that quote no part of a PIN, also if text is malformed.
func parseURI(text string) (*keyURI, error) {
	uri := &keyURI{Pkcs11URI: pkcs11uri.New()}
	scheme, rest, _ := strings.Cut(strings.TrimLeftFunc(text, func(character rune) bool { return unicode.IsSpace(character) || !unicode.IsGraphic(character) }), ":")
	if !strings.EqualFold(scheme, "pkcs11") {
		return nil, errors.New("invalid PKCS #11 URI: it does not start with pkcs11: but has its parts; remove any quotation marks or other text before it")
	}
	if err := uri.parse("pkcs11:" + rest); err != nil {
		return nil, fmt.Errorf("invalid PKCS #11 URI: %w", err)
	}
	return uri, nil
}

func (u *keyURI) parse(text string) error {
	path, query, _ := strings.Cut(text, "?")
	switch {
	case len(text) > maxURIBytes:
		return fmt.Errorf("it has %d bytes, expected at most %d", len(text), maxURIBytes)
	case strings.ContainsFunc(text, unicode.IsControl):
		return errors.New("it contains a line break or another control character")
	case strings.Count(strings.ToLower(text), "pin-value") != strings.Count("&"+query, "&pin-value="):
		return errors.New("pin-value must be in the query, after ? or &")
	}
	if _, err := url.PathUnescape(text); err != nil {
		return errors.New("a % lacks its two hexadecimal digits; write %25 for the character itself")
	}
	if err := u.Parse(text); err != nil {
		return err
	}
	// The parser accepts any name, and a mistyped one could select another key.
	if name, exists := findUnknownAttribute(path[len("pkcs11:"):], ";", pathAttributes); exists {
		return fmt.Errorf("attribute %.40q is unknown before the ?, expected %s", name, strings.Join(pathAttributes, ", "))
	}
	// This name may be the end of a PIN that contains &.
	if _, exists := findUnknownAttribute(query, "&", queryAttributes); exists {
		return fmt.Errorf("an attribute after the ? is unknown, expected %s", strings.Join(queryAttributes, ", "))
	}
	if _, exists := u.GetQueryAttribute("module-path", false); !exists {
		return errors.New("it lacks ?module-path= with the absolute path of the token's library; in a shell, quote the URI")
	}
	if u.objectType, _ = u.GetPathAttribute("type", false); !slices.Contains([]string{"", "private", publicType}, u.objectType) {
		return fmt.Errorf("type is %q, expected private or public", u.objectType)
	}
	u.description = path
	u.SetAllowAnyModule(true)
	return nil
}

func findUnknownAttribute(attributes, separator string, knownNames []string) (name string, exists bool) {
	for attribute := range strings.SplitSeq(attributes, separator) {
		if name, _, _ := strings.Cut(attribute, "="); attribute != "" && !slices.Contains(knownNames, name) {
			return name, true
		}
	}
	return "", false
}

// readPIN reads pin-source again at each call. The parser's GetPIN would keep a line break and accept a file of any mode.
func (u *keyURI) readPIN() (pin string, err error) {
	if pin, _ = u.GetQueryAttribute("pin-value", false); pin != "" {
		return pin, nil
	}
	source, _ := u.GetQueryAttribute("pin-source", false)
	path := strings.TrimPrefix(source, "file:")
	if !filepath.IsAbs(path) {
		return "", errors.New("the token needs a PIN; expected pin-source with the absolute path of a file, or a pin-value that is not empty")
	}
	data, err := keys.ReadSecretFile(filepath.Clean(path))
	if err != nil {
		return "", fmt.Errorf("pin-source: %w", err)
	}
	if pin = trimTextFile(data); pin == "" || strings.ContainsFunc(pin, unicode.IsControl) {
		return "", fmt.Errorf("pin-source: %s is empty or has control characters, expected one line of UTF-8", path)
	}
	return pin, nil
}

// trimTextFile removes the byte order mark and the final line breaks that an editor adds.
func trimTextFile(data []byte) string {
	return strings.TrimRight(strings.TrimPrefix(string(data), "\ufeff"), "\r\n")
}

func (u *keyURI) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", u.description, err)
}
