package paymentcsv

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxVariedWords bounds the words of a batch name whose case ListOtherSpellings varies independently.
const maxVariedWords = 3

// CleanBatchName returns name without invisible characters and surrounding spaces, and with single spaces between its words.
func CleanBatchName(name string) string {
	return strings.Join(strings.Fields(strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.IsGraphic(character) {
			return character
		}
		return -1
	}, name)), " ")
}

// foldPunctuation undoes the replacements of word processors and mail programs.
func foldPunctuation(name string) string {
	return strings.Map(func(character rune) rune {
		switch {
		case unicode.Is(unicode.Dash, character):
			return '-'
		case unicode.Is(unicode.Quotation_Mark, character):
			return '\''
		}
		return character
	}, name)
}

// DeriveMarkerID returns the ID of the marker of run number runIndex of a batch. It is the same for names that differ only in
// case, spacing or Unicode form.
func DeriveMarkerID(batchName string, runIndex int) protocol.TransferID {
	folded := cases.Fold().String(CleanBatchName(foldPunctuation(norm.NFKC.String(batchName))))
	return deriveID("payment-file-marker", binary.BigEndian.AppendUint32(nil, uint32(runIndex)), []byte(folded))
}

// ListOtherSpellings returns the usual other ways to type name: each word in lowercase, capitalized or in uppercase, ASCII
// punctuation, and a stray space or carriage return.
func ListOtherSpellings(name string) (spellings []string) {
	clean := CleanBatchName(name)
	variants, wordCount := []string{""}, 0
	for rest := []rune(strings.ToLower(clean)); len(rest) > 0; {
		length := slices.IndexFunc(rest, func(character rune) bool { return unicode.IsLetter(character) != unicode.IsLetter(rest[0]) })
		if length < 0 {
			length = len(rest)
		}
		forms := []string{string(rest[:length])}
		if unicode.IsLetter(rest[0]) && wordCount < maxVariedWords {
			forms = append(forms, string(unicode.ToTitle(rest[0]))+string(rest[1:length]), strings.ToUpper(forms[0]))
			wordCount++
		}
		var extended []string
		for _, variant := range variants {
			for _, form := range forms {
				extended = append(extended, variant+form)
			}
		}
		variants, rest = extended, rest[length:]
	}
	for _, variant := range append(variants, clean, foldPunctuation(clean), strings.ToUpper(clean)) {
		spellings = append(spellings, variant, variant+" ", " "+variant, variant+"\r")
	}
	slices.Sort(spellings)
	return slices.DeleteFunc(slices.Compact(spellings), func(spelling string) bool { return spelling == name })
}

// DeriveFirstID returns the ID that the row at index, or the first row with its accounts and amount, has under batchName.
// It returns false for a row with a UUID.
func (f *File) DeriveFirstID(index int, batchName string) (protocol.TransferID, bool) {
	row := &f.Rows[index]
	if f.Groups != nil {
		return DeriveSlotID(batchName, &row.Transfer, 0), true
	}
	text := row.CopiedCells[len(row.CopiedCells)-1]
	_, isUUID := parseUUID(text)
	return deriveKeyID(batchName, normalizeKey(text)), !isUUID
}
