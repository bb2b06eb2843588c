package tokens

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
)

const testToken, otherToken = "a-token-of-the-connector-tests", "another-token-of-the-connector-tests"

func TestOnlyAnUnambiguousLineGrantsAccess(t *testing.T) {
	const accountList, limitList, label = "F0-10..F0-19,F0-20..F0-29", "EUR:5000000,GBP:5000000", "payroll-system-production"
	named := "token app " + testToken + " rights=pay accounts=F0-1"
	for text, expectsError := range map[string]bool{
		"#" + testToken:                                       true,
		"# " + testToken:                                      false,
		strings.Repeat("#", 40):                               false,
		strings.Repeat("-", 40):                               true,
		testToken + " " + label:                               true,
		"# See\nhttps://wiki.example.com/payroll":             true,
		testToken + "\ndaily_limit=USD:5000000":               true,
		"#" + named + ",\n" + accountList:                     true,
		named + ",\n    " + accountList:                       true,
		named + "\n," + accountList:                           true,
		named + "\n  dayly_limit = USD:1":                     true,
		named + " daily_limit=USD:100,\n" + limitList:         true,
		named + " # of the\n    " + label:                     true,
		";" + testToken:                                       true,
		"# Ask\n<JSmith2027.EU@B2B-Bank.de>":                  true,
		"# See\n" + `\\fileserver\finance\tokens`:             true,
		"# See\n" + `%ProgramData%\IT\TOKENS.TXT`:             true,
		"//" + testToken:                                      true,
		"# Ask\npayments.team@example.com":                    true,
		"# The old\n" + label + "\n/etc/dovetail/old_secrets": true,
		named + " # of the\n" + label:                         true,
		"token app\n" + testToken:                             true,
		"token app\n\n" + testToken + "\n" + label:            true,
		"# token app\n  " + testToken + "\n  rights=read":     true,
	} {
		table, err := (Settings{HasAuditDirectory: true, ConnectorCount: 1}).Parse(otherToken + "\n" + text)
		if delete(table, sha256.Sum256([]byte(otherToken))); len(table) != 0 {
			t.Errorf("%q has %d tokens, expected none", text, len(table))
		}
		if (err != nil) != expectsError || err != nil && strings.Contains(err.Error(), testToken) {
			t.Errorf("%q gives the error %v, expected one without a secret: %t", text, err, expectsError)
		}
	}
}

func TestBareSecretMayFollowANamedToken(t *testing.T) {
	table, err := new(Settings).Parse("token app " + testToken + " rights=pay accounts=F0-1\n# the administrator\n" + otherToken + " # since 2027\n")
	if len(table) != 2 || err != nil {
		t.Errorf("the file has %d tokens and error %v, expected 2", len(table), err)
	}
}

func TestRandomSecretMayFollowAComment(t *testing.T) {
	for _, text := range []string{
		"KQ7XZ2MNB4VC5DFG6HJW3ERTYU", "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa", "q/Zx+9Lm0Pw/aR3tYu7kVg==", "hW-x9_Lm0PwaR3tYu7kVgQz", "\n" + testToken, "\nq@Zx.9Lm0Pw(aR3tYu7kVg", "\nq7!Vx2$Lm9@Rt4%Zp8&Kw3*Hd6",
	} {
		if table, err := new(Settings).Parse("# payroll\n" + text); len(table) != 1 || err != nil {
			t.Errorf("%q has %d tokens and error %v, expected 1", text, len(table), err)
		}
	}
}

func TestSecretRepeatedOnAnUnterminatedLineGrantsNoAccess(t *testing.T) {
	table, err := new(Settings).Parse(testToken + "\ntoken app " + testToken + " rights=pay accounts=F0-1")
	if len(table) != 0 || err == nil {
		t.Errorf("the file has %d tokens and error %v, expected no token and an error", len(table), err)
	}
}

func TestSecretOnAnInvalidLineGrantsNoAccessOnAnother(t *testing.T) {
	for _, invalid := range []string{
		"token app SECRET rights=pay accounts=F0-1 payment_limit=100", "token app SECRET rights=pay accounts=F0-1 payment_li", "token app SECRET",
		"token SECRET rights=pay accounts=F0-1", "Token app SECRET rights=pay accounts=F0-1", "SECRET accounts=F0-1", "token app\nSECRET",
	} {
		const valid, unrelated = "token old SECRET rights=pay accounts=all\n", "token other " + otherToken + " rights=read accounts=all\n"
		for _, text := range []string{"SECRET\n" + unrelated + "\ntoken broken\n" + invalid, invalid + "\n" + valid + unrelated} {
			table, err := new(Settings).Parse(strings.ReplaceAll(text, "SECRET", testToken))
			if len(table) != 1 || table[sha256.Sum256([]byte(otherToken))] == nil || err == nil {
				t.Errorf("%q has %d tokens and error %v, expected only the unrelated token and an error", text, len(table), err)
			}
		}
	}
}

// FuzzTokenFile checks that each accepted secret is a word of the file, is long enough, and has a name and a right.
func FuzzTokenFile(f *testing.F) {
	secret := strings.Repeat("s", minSecretLength)
	f.Add(secret + "\n#" + secret)
	f.Add("# comment\r\ntoken app " + secret + " rights=pay,read accounts=F0-1,F0-10..F0-19 payment_limit=USD:10.50,EUR:1 daily_limit=USD:100 # note\n")
	offline := Settings{HasAuditDirectory: true, ConnectorCount: 1}
	f.Fuzz(func(t *testing.T, text string) {
		table, _ := offline.Parse(text)
		for _, word := range slices.DeleteFunc(strings.Fields(text), isTooShort) {
			hash := sha256.Sum256([]byte(word))
			if parsed := table[hash]; parsed != nil && (parsed.Rights == 0 || parsed.Name == "") {
				t.Errorf("secret %q has the token %+v, expected a name and a right", word, parsed)
			}
			delete(table, hash)
		}
		if len(table) > 0 {
			t.Errorf("%d secrets are no word of at least %d bytes", len(table), minSecretLength)
		}
	})
}
