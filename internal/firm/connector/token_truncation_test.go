package connector

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newTokenLoader returns a function that replaces one connector's token file, and returns the token of testToken or nil.
func newTokenLoader(t *testing.T) func(text string) (*tokens.Token, error) {
	loaded := &Connector{config: Config{AuditDirectory: "audit", ConnectorCount: 1, TokenFile: filepath.Join(t.TempDir(), "token")}}
	return func(text string) (*tokens.Token, error) {
		require.NoError(t, os.WriteFile(loaded.config.TokenFile, []byte(text), keys.SecretMode))
		err := loaded.loadTokens()
		return (*loaded.tokens.Load())[sha256.Sum256([]byte(testToken))], err
	}
}

func exceedsLimits(actual, bound tokens.LimitsByCurrency) bool {
	for currency, amount := range actual {
		if bound != nil && amount > bound[currency] {
			return true
		}
	}
	return actual == nil && bound != nil
}

func TestTruncatedTokenFileGrantsNoMoreThanTheCompleteOne(t *testing.T) {
	for _, options := range []string{
		"rights=pay,read accounts=F0-205,F0-10..F0-19 payment_limit=USD:200.50,EUR:10 daily_limit=USD:5000,EUR:100",
		"daily_limit=USD:5000 rights=fund accounts=F0-7,F0-310..F0-319",
		"accounts=all rights=return payment_limit=USD:1 # of the vendor",
		"rights=read accounts=F0-010",
	} {
		text := otherToken + "\r\ntoken app " + testToken + " " + options + "\r\n"
		complete, runningLoader := require.Value(newTokenLoader(t)(text)), newTokenLoader(t)
		require.Value(runningLoader(text))
		for length := range len(text) {
			for _, loadTokens := range []func(string) (*tokens.Token, error){newTokenLoader(t), runningLoader} {
				actual, _ := loadTokens(text[:length])
				if actual == nil {
					continue
				}
				isWider := actual.Rights&^complete.Rights != 0 || exceedsLimits(actual.PaymentLimits, complete.PaymentLimits) || exceedsLimits(actual.DailyLimits, complete.DailyLimits)
				for number := range uint64(400) {
					account := protocol.NewAccountID(0, number)
					isWider = isWider || actual.HasAccount(account) && !complete.HasAccount(account)
				}
				if isWider {
					t.Errorf("%q grants more than the line with %q", text[:length], options)
				}
			}
		}
		if actual, err := runningLoader(text); actual == nil || err != nil {
			t.Errorf("the complete file with %q gives the token %v and the error %v", options, actual, err)
		}
	}
}

func TestOnlyAnAmbiguousTokenNeedsAFinalLineBreak(t *testing.T) {
	const named, limits = "token app " + testToken, " payment_limit=USD:1 daily_limit=USD:5"
	for text, isAmbiguous := range map[string]bool{
		testToken: false,
		named + " rights=pay accounts=F0-1\n" + otherToken:        false,
		named + " rights=pay accounts=F0-1\r":                     false,
		named + " rights=pay accounts=F0-1 # without a limit":     false,
		named + " rights=pay accounts=F0-1" + limits:              false,
		named + " rights=read,metrics accounts=all":               false,
		named + " rights=read accounts=F0-1,F0-10..F0-19":         false,
		named + " rights=read accounts=F0-1 ":                     false,
		named + " accounts=F0-1 rights=read":                      false,
		named + " rights=read accounts=F0-10..F0-19,F0-1":         true,
		named + limits + " rights=pay accounts=F0-1":              true,
		named + " rights=pay accounts=all":                        true,
		named + " rights=fund accounts=all daily_limit=USD:5 ":    true,
		named + " rights=return accounts=all payment_limit=USD:1": true,
	} {
		loadTokens := newTokenLoader(t)
		actual, err := loadTokens(text)
		if (actual == nil) != isAmbiguous || (err != nil) != isAmbiguous || err != nil && (!strings.Contains(err.Error(), "line break") || strings.Contains(err.Error(), testToken)) {
			t.Errorf("%q gives the token %v and the error %v, expected an error that names the line break and no secret: %t", text, actual, err, isAmbiguous)
		}
		if actual, err := loadTokens(text + "\n"); actual == nil || err != nil {
			t.Errorf("%q with a line break gives the token %v and the error %v", text, actual, err)
		}
	}
}

func TestStartingConnectorRefusesATruncatedToken(t *testing.T) {
	complete := "token app " + testToken + " rights=pay accounts=F0-10 daily_limit=USD:5\n"
	truncated, _, _ := strings.Cut(complete, " daily_limit")
	if actual, err := newTokenLoader(t)(truncated); actual != nil || err == nil {
		t.Error("a starting connector accepts a line that has lost its limit")
	}
}
