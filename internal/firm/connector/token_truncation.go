package connector

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// tokenVersion is a named token with the options of its line.
type tokenVersion struct {
	*token
	options []string
}

// tokenHistory has the latest version of each named token since the start. It keeps removed tokens, because a file that
// is written in place is empty at first.
type tokenHistory struct {
	bySecretHash map[[sha256.Size]byte]tokenVersion
	byName       map[string]tokenVersion
}

// addFile records the named tokens of table, which was parsed from text. It removes the last line's token from table
// if that line has no line break, and grants what the token's earlier version denied in a way that truncation explains.
func (h *tokenHistory) addFile(text string, table tokenTable) error {
	if h.byName == nil {
		h.bySecretHash, h.byName = make(map[[sha256.Size]byte]tokenVersion), make(map[string]tokenVersion)
	}
	var err error
	lines := strings.Split(text, "\n")
	// In reverse, so that the last line is compared with earlier files only.
	for index, line := range slices.Backward(lines) {
		fields := strings.Fields(line)
		commentIndex := findComment(fields)
		if commentIndex >= 0 {
			fields = fields[:commentIndex]
		}
		if len(fields) < 4 || fields[0] != "token" {
			continue
		}
		hash := sha256.Sum256([]byte(fields[2]))
		version := tokenVersion{table[hash], fields[3:]}
		if version.token == nil {
			continue
		}
		earlier, isKnown := h.bySecretHash[hash]
		if !isKnown {
			earlier, isKnown = h.byName[version.name]
		}
		mayBeTruncated := isKnown && index == len(lines)-1 && commentIndex < 0
		switch {
		case mayBeTruncated && (version.lacksLimitOf(earlier) || version.truncatesAccountOf(earlier)):
			delete(table, hash)
			err = fmt.Errorf("line %d may be truncated, because it lacks a limit or the end of an account that token %s had; end it with a line break if it is complete", index+1, version.name)
		case mayBeTruncated && strings.HasPrefix(earlier.formatOptions(), version.formatOptions()):
			// The next read may find more of the earlier version.
		default:
			h.bySecretHash[hash], h.byName[version.name] = version, version
		}
	}
	return err
}

func (v tokenVersion) formatOptions() string { return strings.Join(v.options, " ") }

func (v tokenVersion) lacksLimitOf(earlier tokenVersion) bool {
	return v.rights&(rightPay|rightReturn|rightFund) != 0 &&
		(v.paymentLimits == nil && earlier.paymentLimits != nil || v.dailyLimits == nil && earlier.dailyLimits != nil)
}

// truncatesAccountOf reports whether the line ends in another account than earlier has, such as F3-1 for F3-10.
func (v tokenVersion) truncatesAccountOf(earlier tokenVersion) bool {
	list, isAccountList := strings.CutPrefix(v.options[len(v.options)-1], "accounts=")
	if !isAccountList || v.accounts == nil {
		return false
	}
	lastItem := list[strings.LastIndex(list, ",")+1:]
	return strings.Contains(earlier.formatOptions(), lastItem) && !earlier.hasAccount(v.accounts[len(v.accounts)-1].first)
}
