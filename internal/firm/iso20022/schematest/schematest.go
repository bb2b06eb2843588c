// Package schematest validates ISO 20022 messages in tests. The schemas and samples are no part of the repository.
package schematest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
)

// Directory has the subdirectories schemas and samples. The default is relative to a package directly under internal/firm.
var Directory = cmp.Or(os.Getenv("DOVETAIL_ISO20022_DIRECTORY"), "../../../../shared/iso20022")

// GetSchemaPath returns the path of the schema of a message such as "pacs.008.001.09".
func GetSchemaPath(messageName string) string {
	return filepath.Join(Directory, "schemas", messageName+".xsd")
}

// CheckAvailability returns an error unless xmllint and the schema of messageName exist.
func CheckAvailability(messageName string) error {
	if _, err := exec.LookPath("xmllint"); err != nil {
		return err
	}
	_, err := os.Stat(GetSchemaPath(messageName))
	return err
}

var partPatterns = []*regexp.Regexp{
	regexp.MustCompile(`(?s)<AppHdr xmlns="[^"]*:([^":]*)".*</AppHdr>`), regexp.MustCompile(`(?s)<Document xmlns="[^"]*:([^":]*)".*</Document>`),
}

// Validate returns xmllint's complaints about the Document and the AppHdr in message. It has none about a part for
// which CheckAvailability fails.
func Validate(message []byte) error {
	for _, pattern := range partPatterns {
		match := pattern.FindSubmatch(message)
		if match == nil || CheckAvailability(string(match[1])) != nil {
			continue
		}
		command := exec.Command("xmllint", "--noout", "--nonet", "--schema", GetSchemaPath(string(match[1])), "-")
		if command.Stdin = bytes.NewReader(match[0]); bytes.HasSuffix(bytes.TrimSpace(message), []byte("</Document>")) {
			command.Stdin = bytes.NewReader(message)
		}
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %.2000s", err, output)
		}
	}
	return nil
}
