package connector

import (
	"crypto/sha256"
	"strings"
	"testing"
)

func TestOnlyAnUnambiguousLineGrantsAccess(t *testing.T) {
	const accountList, limitList, label = "F0-10..F0-19,F0-20..F0-29", "EUR:5000000,GBP:5000000", "payroll-system-production"
	named := "token app " + testToken + " rights=pay accounts=F0-1"
	for text, expectsError := range map[string]bool{
		"#" + testToken:                                   true,
		"# " + testToken:                                  false,
		strings.Repeat("#", 40):                           false,
		strings.Repeat("-", 40):                           true,
		testToken + " " + label:                           true,
		"# See\nhttps://wiki.example.com/payroll":         true,
		testToken + "\ndaily_limit=USD:5000000":           true,
		"#" + named + ",\n" + accountList:                 true,
		named + ",\n    " + accountList:                   true,
		named + "\n," + accountList:                       true,
		named + "\n  dayly_limit = USD:1":                 true,
		named + " daily_limit=USD:100,\n" + limitList:     true,
		named + " # of the\n    " + label:                 true,
		"token app\n" + testToken:                         true,
		"token app\n\n" + testToken + "\n" + label:        true,
		"# token app\n  " + testToken + "\n  rights=read": true,
	} {
		table, err := (&Connector{config: Config{AuditDirectory: "audit"}}).parseTokens(otherToken + "\n" + text)
		if delete(table, sha256.Sum256([]byte(otherToken))); len(table) != 0 {
			t.Errorf("%q has %d tokens, expected none", text, len(table))
		}
		if (err != nil) != expectsError || err != nil && strings.Contains(err.Error(), testToken) {
			t.Errorf("%q gives the error %v, expected one without a secret: %t", text, err, expectsError)
		}
	}
}

func TestBareSecretMayFollowANamedToken(t *testing.T) {
	table, err := new(Connector).parseTokens("token app " + testToken + " rights=pay accounts=F0-1\n# the administrator\n" + otherToken + " # since 2027\n")
	if len(table) != 2 || err != nil {
		t.Errorf("the file has %d tokens and error %v, expected 2", len(table), err)
	}
}
