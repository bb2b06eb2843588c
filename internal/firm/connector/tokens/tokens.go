// Package tokens reads a connector's token file, and checks what each bearer token permits.
package tokens

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// minSecretLength is the length of 128 random bits in base64.
const minSecretLength = 22

// Rights is a set of the actions that a token may take.
type Rights uint8

const (
	RightPay Rights = 1 << iota
	RightReturn
	RightRead
	RightFund
	RightMetrics
	RightAnswer
	RightRecall
	// AnyPaymentRight is for the routes that pay or report one payment. They check each payment themselves.
	AnyPaymentRight = RightPay | RightReturn | RightRead | RightFund
	// BareSecretRights are those of a secret without a name.
	BareSecretRights = RightPay | RightReturn | RightRead | RightMetrics | RightAnswer | RightRecall
)

// rightNames is indexed by the bit of a right.
var rightNames = []string{"pay", "return", "read", "fund", "metrics", "answer", "recall"}

func (r Rights) String() string {
	var names []string
	for bit, name := range rightNames {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

type accountRange struct{ first, last protocol.AccountID }

type LimitsByCurrency = map[protocol.Currency]protocol.Amount

// Token is what a bearer secret permits.
type Token struct {
	Name   string
	Rights Rights
	// accounts is nil for all accounts.
	accounts []accountRange
	// A token with limits of either kind pays only in the currencies that those list. DailyLimits has this connector's share.
	PaymentLimits, DailyLimits LimitsByCurrency
}

// Table is indexed by the hash of a secret, so the time of a lookup reveals nothing about secrets.
type Table map[[sha256.Size]byte]*Token

func (t *Token) HasAccount(account protocol.AccountID) bool {
	return t.accounts == nil || slices.ContainsFunc(t.accounts, func(r accountRange) bool { return r.first <= account && account <= r.last })
}

func (t *Token) HasAllAccounts() bool { return t.accounts == nil }

// EnsureFile creates a file with one random secret, unless path exists.
func EnsureFile(path string) error {
	// CreateFile writes to the directory, which may be read-only, before it finds that path exists.
	if _, err := os.Lstat(path); err == nil {
		return nil
	}
	if err := keys.CreateFile(path, []byte(rand.Text()+"\n"), keys.SecretMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func isTooShort(secret string) bool { return len(secret) < minSecretLength }

// Settings has the connector's settings that a daily limit depends on.
type Settings struct {
	HasAuditDirectory bool
	ConnectorCount    uint
}

// Parse returns the tokens of the lines that have only one reading. No error quotes a word that may be a secret.
func (s Settings) Parse(text string) (Table, error) {
	parser := tokenParser{settings: s, table: make(Table), lineNumbers: make(map[string]int), hasOnlyLongWords: !slices.ContainsFunc(strings.Fields(text), isTooShort)}
	var errs []error
	for index, line := range strings.SplitAfter(text, "\n") {
		if err := parser.addLine(index+1, line); err != nil {
			errs = append(errs, fmt.Errorf("line %d: %w", index+1, err))
		}
	}
	for _, word := range parser.invalidWords {
		delete(parser.table, sha256.Sum256([]byte(word)))
	}
	return parser.table, errors.Join(errs...)
}

// tokenParser reads a token file line by line.
type tokenParser struct {
	settings    Settings
	table       Table
	lineNumbers map[string]int
	// hasOnlyLongWords is set if every word of the file has the length of a secret.
	hasOnlyLongWords bool
	// previousSecret is that of the latest valid line, and isPreviousNamed is set if that line starts with "token".
	previousSecret  string
	isPreviousNamed bool
	// invalidLineNumber, unless 0, is that of an invalid named token, which each line up to the next named one may continue.
	invalidLineNumber int
	// followsComment is set if the previous line has a comment, or may continue one.
	followsComment bool
	// invalidWords has the words of invalid lines. Such a line may restrict a secret that another line has too.
	invalidWords []string
}

// findComment returns the index of the field that starts a comment, or -1.
func findComment(fields []string) int {
	return slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' })
}

func (p *tokenParser) addLine(number int, line string) (err error) {
	fields := strings.Fields(line)
	start := findComment(fields)
	mayContinueComment := p.followsComment && len(fields) == 1 && start < 0 && isText(fields[0])
	if p.followsComment = start >= 0 || mayContinueComment; start >= 0 {
		if p.hasOnlyLongWords && strings.Trim(fields[start], "#") != "" {
			err = errors.New("a word that starts with # grants no access; put a space after # if it is a comment, and replace it if it is a secret")
		}
		fields = fields[:start]
	}
	switch {
	case len(fields) == 0:
		return err
	case fields[0] == "token":
		return p.addNamedToken(number, fields, line, start < 0 && !strings.ContainsAny(line[len(line)-1:], "\r\n"))
	}
	return errors.Join(err, p.addBareSecret(number, fields, !strings.HasPrefix(line, fields[0]), mayContinueComment))
}

func (p *tokenParser) addNamedToken(number int, fields []string, line string, isUnterminated bool) error {
	parsed, err := p.settings.parseNamedToken(fields)
	if err == nil && isUnterminated {
		err = checkUnterminatedLine(line, parsed)
	}
	if err != nil {
		p.invalidWords = append(p.invalidWords, fields...)
		p.previousSecret, p.isPreviousNamed, p.invalidLineNumber = "", false, number
		return err
	}
	p.isPreviousNamed, p.invalidLineNumber = true, 0
	return p.addToken(number, fields[2], parsed)
}

func (p *tokenParser) addBareSecret(number int, fields []string, isIndented, mayContinueComment bool) (err error) {
	secret := fields[0]
	isOption := optionPartPattern.MatchString(secret) || !p.hasOnlyLongWords && punctuatedWordPattern.MatchString(secret)
	switch {
	case isOption:
		err = errors.New("it starts with an option or a part of a list, expected a token and all its options on one line")
	case len(fields) > 1 || isTooShort(secret) || countDistinctCharacters(secret) < minDistinctCharacters:
		err = fmt.Errorf("expected one secret of at least %d random characters, or 'token NAME SECRET rights=... accounts=...'", minSecretLength)
	case p.invalidLineNumber != 0:
		err = fmt.Errorf("it may continue line %d, expected a token and all its options on one line", p.invalidLineNumber)
	case isIndented && p.isPreviousNamed:
		err = errors.New("it is indented after a named token, expected a token and all its options on one line")
	case foreignCommentPattern.MatchString(secret):
		err = errors.New("it starts like a comment, expected # for a comment; replace it if it is a secret")
	case mayContinueComment:
		err = errors.New("it may continue the comment before it; start it with # if so, and put an empty line before it if it is a secret")
	default:
		hash := sha256.Sum256([]byte(secret))
		p.isPreviousNamed = false
		return p.addToken(number, secret, &Token{Name: fmt.Sprintf("sha256:%x", hash[:4]), Rights: BareSecretRights})
	}
	p.invalidWords = append(p.invalidWords, fields...)
	// The line may have the rest of the previous token's restrictions.
	if p.isPreviousNamed || isOption {
		delete(p.table, sha256.Sum256([]byte(p.previousSecret)))
	}
	if p.isPreviousNamed {
		p.invalidLineNumber = p.lineNumbers[p.previousSecret]
	}
	return err
}

func (p *tokenParser) addToken(number int, secret string, parsed *Token) error {
	hash := sha256.Sum256([]byte(secret))
	p.previousSecret = secret
	if first, isRepeated := p.lineNumbers[secret]; !isRepeated {
		p.table[hash], p.lineNumbers[secret] = parsed, number
	} else if !p.hasOnlyLongWords {
		delete(p.table, hash)
		return fmt.Errorf("line %d has the same secret", first)
	}
	return nil
}

// minDistinctCharacters tells a random secret from a separator line.
const minDistinctCharacters = 5

func countDistinctCharacters(text string) int {
	return len(slices.Compact(slices.Sorted(slices.Values([]rune(text)))))
}

// isText reports whether word is more like an address, path or name than like random bits in hexadecimal, base32 or base64.
func isText(word string) bool {
	wordCount := 0
	for part := range strings.FieldsFuncSeq(word, func(character rune) bool { return strings.ContainsRune("-_/", character) }) {
		if dictionaryWordPattern.MatchString(part) {
			wordCount++
		}
	}
	return wordCount >= 2 || !encodedSecretPattern.MatchString(word)
}

var (
	encodedSecretPattern  = regexp.MustCompile(`^[A-Za-z0-9+/_-]+=*$`)
	dictionaryWordPattern = regexp.MustCompile(`^[A-Za-z][a-z]{2,}$`)
	// foreignCommentPattern matches the comment markers of other file formats.
	foreignCommentPattern = regexp.MustCompile(`^(;|//|--|/\*|<!--)`)
	tokenNamePattern      = regexp.MustCompile(`^[A-Za-z0-9._-]{1,21}$`)
	// optionPartPattern matches an option, or a part of its list of accounts, limits or rights.
	optionPartPattern = regexp.MustCompile(`(rights|accounts|_limit)=|(,|\.\.)F[0-9]+-[0-9]|F[0-9]+-[0-9]+(,|\.\.)|(^|,)[A-Z]{3}:[0-9]|(pay|return|read|fund|metrics|answer),`)
	// punctuatedWordPattern matches a misspelled option, a list or a URL, and no text in base64.
	punctuatedWordPattern = regexp.MustCompile(`^[A-Za-z_-]+=[^=]|[,:]|\.\.`)
)

func (s Settings) parseNamedToken(fields []string) (*Token, error) {
	// A name is shorter than a secret, so that a secret in its position never reaches the audit log.
	if len(fields) < 3 || !tokenNamePattern.MatchString(fields[1]) || isTooShort(fields[2]) || tokenOptionPattern.MatchString(fields[2]) {
		return nil, fmt.Errorf("expected 'token NAME SECRET', with a NAME of up to 21 letters, digits and ._- and a SECRET of at least %d random characters", minSecretLength)
	}
	parsed, isSet := &Token{Name: fields[1]}, make(map[string]bool)
	for index, field := range fields[3:] {
		name, list, _ := strings.Cut(field, "=")
		if !tokenOptionPattern.MatchString(field) || isSet[name] {
			return nil, fmt.Errorf("word %d is unknown or repeated, expected one each of rights=, accounts=, payment_limit= and daily_limit=, without spaces in a list", index+4)
		}
		isSet[name] = true
		if err := parseTokenOption(parsed, name, strings.Split(list, ",")); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	switch {
	case !isSet["rights"] || !isSet["accounts"]:
		return nil, errors.New("rights= and accounts= are required")
	case parsed.Rights&RightMetrics != 0 && parsed.accounts != nil:
		return nil, errors.New("the right metrics requires accounts=all, because the metrics have balances")
	case parsed.DailyLimits != nil && !s.HasAuditDirectory:
		return nil, errors.New("daily_limit requires --audit-dir, which keeps the day's total across restarts")
	case parsed.DailyLimits != nil && s.ConnectorCount == 0:
		return nil, errors.New("daily_limit requires --connector-count, the number of the firm's connectors that share it, standbys included")
	}
	for currency, limit := range parsed.DailyLimits {
		parsed.DailyLimits[currency] = protocol.Amount(uint64(limit) / uint64(s.ConnectorCount))
	}
	return parsed, nil
}

var tokenOptionPattern = regexp.MustCompile(`^(rights|accounts|payment_limit|daily_limit)=`)

func parseTokenOption(parsed *Token, name string, items []string) (err error) {
	switch name {
	case "rights":
		for _, item := range items {
			bit := slices.Index(rightNames, item)
			if bit < 0 {
				return fmt.Errorf("%.20q is not one of %v", item, rightNames)
			}
			parsed.Rights |= 1 << bit
		}
	case "accounts":
		parsed.accounts, err = parseAccountRanges(items)
	case "payment_limit":
		parsed.PaymentLimits, err = parseLimits(items)
	case "daily_limit":
		parsed.DailyLimits, err = parseLimits(items)
	}
	return err
}

func parseAccountRanges(items []string) (ranges []accountRange, _ error) {
	if slices.Equal(items, []string{"all"}) {
		return nil, nil
	}
	for _, item := range items {
		first, last, isRange := strings.Cut(item, "..")
		if !isRange {
			last = first
		}
		var parsed accountRange
		if errors.Join(parsed.first.UnmarshalText([]byte(first)), parsed.last.UnmarshalText([]byte(last))) != nil || parsed.first > parsed.last {
			return nil, fmt.Errorf("%.20q is not all, an account such as F3-1, or an ascending range such as F3-10..F3-19", item)
		}
		ranges = append(ranges, parsed)
	}
	return ranges, nil
}

func parseLimits(items []string) (LimitsByCurrency, error) {
	limits := make(LimitsByCurrency)
	for _, item := range items {
		currency, amount, err := amounts.ParseWithCurrency(item)
		if _, isRepeated := limits[currency]; isRepeated {
			err = fmt.Errorf("%s is repeated", currency)
		}
		if err != nil {
			return nil, err
		}
		limits[currency] = amount
	}
	return limits, nil
}
