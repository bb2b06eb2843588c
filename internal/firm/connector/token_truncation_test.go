package connector

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newTokenLoader returns a function that replaces one connector's token file, and returns the token of testToken or nil.
func newTokenLoader(t *testing.T) func(text string) (*token, error) {
	loaded := &Connector{config: Config{AuditDirectory: "audit", TokenFile: filepath.Join(t.TempDir(), "token")}}
	return func(text string) (*token, error) {
		require.NoError(t, os.WriteFile(loaded.config.TokenFile, []byte(text), keys.SecretMode))
		err := loaded.loadTokens()
		return (*loaded.tokens.Load())[sha256.Sum256([]byte(testToken))], err
	}
}

func exceedsLimits(actual, bound limitsByCurrency) bool {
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
		// The file of an earlier secret has the same restrictions.
		for _, earlierText := range []string{text, strings.Replace(text, testToken, testToken+"-earlier", 1)} {
			complete, loadTokens := require.Value(newTokenLoader(t)(text)), newTokenLoader(t)
			require.Value(loadTokens(earlierText))
			for length := range len(text) {
				actual, _ := loadTokens(text[:length])
				if actual == nil {
					continue
				}
				isWider := actual.rights&^complete.rights != 0 || exceedsLimits(actual.paymentLimits, complete.paymentLimits) || exceedsLimits(actual.dailyLimits, complete.dailyLimits)
				for number := range uint64(400) {
					account := protocol.NewAccountID(0, number)
					isWider = isWider || actual.hasAccount(account) && !complete.hasAccount(account)
				}
				if isWider {
					t.Errorf("%q grants more than the line with %q", text[:length], options)
				}
			}
			if actual, err := loadTokens(text); actual == nil || err != nil {
				t.Errorf("the complete file with %q gives the token %v and the error %v", options, actual, err)
			}
		}
	}
}

func TestTokenFileNeedsNoFinalLineBreak(t *testing.T) {
	const named = "token app " + testToken
	limited := named + " rights=pay accounts=F0-10 daily_limit=USD:5"
	for _, versions := range [][]string{
		{testToken, testToken},
		{otherToken + "\n", otherToken + "\n" + named + " rights=pay accounts=F0-1"},
		{limited, limited, limited + "00", named + " rights=pay,read accounts=all daily_limit=EUR:5"},
		{limited, named + " rights=read accounts=F0-10", named + " rights=read accounts=F0-10,F0-2", named + " rights=read accounts=F0-3"},
		{limited, named + " rights=pay accounts=F0-1\n", named + " rights=pay accounts=F0-1"},
		{limited, named + " rights=pay accounts=F0-1 # without a limit"},
		{named + " rights=pay accounts=all\n", strings.Replace(limited, testToken, otherToken, 1) + "\n" + named + " rights=pay accounts=all"},
	} {
		loadTokens := newTokenLoader(t)
		for _, text := range versions {
			if _, err := loadTokens(text); err != nil {
				t.Errorf("%q of %q gives the error %v", text, versions, err)
			}
		}
	}
	loadTokens := newTokenLoader(t)
	require.Value(loadTokens(limited))
	truncated := strings.TrimSuffix(limited, " daily_limit=USD:5")
	if _, err := loadTokens(truncated); err == nil || !strings.Contains(err.Error(), "line break") || strings.Contains(err.Error(), testToken) {
		t.Errorf("a line without its earlier limit gives the error %v, expected one that names the line break and no secret", err)
	}
}

// Without an earlier version of the token, a line that has lost its limit equals a complete one.
func TestStartingConnectorRefusesATruncatedToken(t *testing.T) {
	complete := "token app " + testToken + " rights=pay accounts=F0-10 daily_limit=USD:5\n"
	truncated, _, _ := strings.Cut(complete, " daily_limit")
	var violation error
	if actual, _ := newTokenLoader(t)(truncated); actual != nil {
		violation = errors.New("a starting connector accepts a line that has lost its limit")
	}
	require.ExpectFailure(t, "connector-truncated-token-at-start", violation)
}
