package connector

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// minSecretLength is the length of 128 random bits in base64.
const minSecretLength = 22

// rights is a set of the actions that a token may take.
type rights uint8

const (
	rightPay rights = 1 << iota
	rightReturn
	rightRead
	rightFund
	rightMetrics
	// anyPaymentRight is for the routes that pay or report one payment. They check each payment themselves.
	anyPaymentRight = rightPay | rightReturn | rightRead | rightFund
	// bareSecretRights are those of a secret without a name.
	bareSecretRights = rightPay | rightReturn | rightRead | rightMetrics
)

// rightNames is indexed by the bit of a right.
var rightNames = []string{"pay", "return", "read", "fund", "metrics"}

func (r rights) String() string {
	var names []string
	for bit, name := range rightNames {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

type accountRange struct{ first, last protocol.AccountID }

type limitsByCurrency = map[protocol.Currency]protocol.Amount

// token is what a bearer secret permits.
type token struct {
	name   string
	rights rights
	// accounts is nil for all accounts.
	accounts []accountRange
	// A token with limits of either kind pays only in the currencies that those list.
	paymentLimits, dailyLimits limitsByCurrency
}

// tokenTable is indexed by the hash of a secret, so the time of a lookup reveals nothing about secrets.
type tokenTable map[[sha256.Size]byte]*token

func (t *token) hasAccount(account protocol.AccountID) bool {
	return t.accounts == nil || slices.ContainsFunc(t.accounts, func(r accountRange) bool { return r.first <= account && account <= r.last })
}

// EnsureTokenFile creates a file with one random secret, unless path exists.
func EnsureTokenFile(path string) error {
	if err := keys.CreateFile(path, []byte(rand.Text()+"\n"), keys.SecretMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// loadTokens applies the valid lines also if it fails, so that a mistake in one line delays no revocation in another.
func (c *Connector) loadTokens() error {
	data, err := keys.ReadSecretFile(c.config.TokenFile)
	if err != nil {
		return fmt.Errorf("token file: %w", err)
	}
	table, err := c.parseTokens(strings.TrimPrefix(string(data), "\ufeff"))
	if c.tokens.Store(&table); err == nil && len(table) == 0 {
		err = errors.New("it has no token")
	}
	if err != nil {
		return fmt.Errorf("token file %s: %w", c.config.TokenFile, err)
	}
	return nil
}

func isTooShort(secret string) bool { return len(secret) < minSecretLength }

// parseTokens returns the tokens of the valid lines. No error quotes a word that may be a secret.
func (c *Connector) parseTokens(text string) (tokenTable, error) {
	// In a file of nothing but secrets, one may start with #.
	hasComments := slices.ContainsFunc(strings.Fields(text), isTooShort)
	table, lineNumbers := make(tokenTable), make(map[string]int)
	var errs []error
	var namedHash [sha256.Size]byte // of the latest token with a name
	for index, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if start := slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' }); hasComments && start >= 0 {
			fields = fields[:start]
		}
		tokensBySecret, err := c.parseTokenLine(fields)
		// A limit that is wrapped onto its own line must neither be a secret, nor leave its token without a limit.
		if hasComments && len(fields) > 0 && assignmentPattern.MatchString(fields[0]) {
			tokensBySecret, err = nil, errors.New("it starts with an option, expected a token and all its options on one line")
			delete(table, namedHash)
		}
		for secret, parsed := range tokensBySecret {
			hash := sha256.Sum256([]byte(secret))
			if fields[0] == "token" {
				namedHash = hash
			}
			if first, isRepeated := lineNumbers[secret]; isRepeated && hasComments {
				err = fmt.Errorf("line %d has the same secret", first)
				delete(table, hash)
			} else {
				table[hash], lineNumbers[secret] = parsed, index+1
			}
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("line %d: %w", index+1, err))
		}
	}
	return table, errors.Join(errs...)
}

var (
	tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,21}$`)
	// assignmentPattern does not match the padding of base64.
	assignmentPattern = regexp.MustCompile(`^[A-Za-z_-]+=[^=]`)
)

func (c *Connector) parseTokenLine(fields []string) (map[string]*token, error) {
	if len(fields) == 0 || fields[0] != "token" {
		tokensBySecret := make(map[string]*token)
		for _, secret := range fields {
			if isTooShort(secret) || (len(fields) > 1 && tokenOptionPattern.MatchString(secret)) {
				return nil, fmt.Errorf("expected a secret of at least %d random characters, or 'token NAME SECRET rights=... accounts=...'", minSecretLength)
			}
			hash := sha256.Sum256([]byte(secret))
			tokensBySecret[secret] = &token{name: fmt.Sprintf("sha256:%x", hash[:4]), rights: bareSecretRights}
		}
		return tokensBySecret, nil
	}
	// A name is shorter than a secret, so that a secret in its position never reaches the audit log.
	if len(fields) < 3 || !tokenNamePattern.MatchString(fields[1]) || isTooShort(fields[2]) || tokenOptionPattern.MatchString(fields[2]) {
		return nil, fmt.Errorf("expected 'token NAME SECRET', with a NAME of up to 21 letters, digits and ._- and a SECRET of at least %d random characters", minSecretLength)
	}
	parsed, isSet := &token{name: fields[1]}, make(map[string]bool)
	for index, field := range fields[3:] {
		name, list, _ := strings.Cut(field, "=")
		if !tokenOptionPattern.MatchString(field) || isSet[name] {
			return nil, fmt.Errorf("word %d is unknown or repeated, expected one each of rights=, accounts=, payment_limit= and daily_limit=, without spaces in a list", index+4)
		}
		isSet[name] = true
		if err := c.parseTokenOption(parsed, name, strings.Split(list, ",")); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	switch {
	case !isSet["rights"] || !isSet["accounts"]:
		return nil, errors.New("rights= and accounts= are required")
	case parsed.rights&rightMetrics != 0 && parsed.accounts != nil:
		return nil, errors.New("the right metrics requires accounts=all, because the metrics have balances")
	case parsed.dailyLimits != nil && c.config.AuditDirectory == "":
		return nil, errors.New("daily_limit requires --audit-dir, which keeps the day's total across restarts")
	}
	return map[string]*token{fields[2]: parsed}, nil
}

var tokenOptionPattern = regexp.MustCompile(`^(rights|accounts|payment_limit|daily_limit)=`)

func (c *Connector) parseTokenOption(parsed *token, name string, items []string) (err error) {
	switch name {
	case "rights":
		for _, item := range items {
			bit := slices.Index(rightNames, item)
			if bit < 0 {
				return fmt.Errorf("%.20q is not one of %v", item, rightNames)
			}
			parsed.rights |= 1 << bit
		}
	case "accounts":
		parsed.accounts, err = parseAccountRanges(items)
	case "payment_limit":
		parsed.paymentLimits, err = parseLimits(items)
	case "daily_limit":
		parsed.dailyLimits, err = parseLimits(items)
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

func parseLimits(items []string) (limitsByCurrency, error) {
	limits := make(limitsByCurrency)
	for _, item := range items {
		currency, amount, err := parseMoney(item)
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

// parseMoney reads a currency and major units, as in USD:1000.50.
func parseMoney(text string) (currency protocol.Currency, _ protocol.Amount, err error) {
	code, number, hasColon := strings.Cut(text, ":")
	if !hasColon || currency.UnmarshalText([]byte(code)) != nil {
		return currency, 0, fmt.Errorf("%.20q is not a currency and an amount without group separators, such as USD:1000.50", text)
	}
	amount, err := parseAmount(number, currency)
	return currency, amount, err
}

// findToken returns nil unless request has exactly one Authorization header, with a listed secret.
func (c *Connector) findToken(request *http.Request) *token {
	values := request.Header["Authorization"]
	if len(values) != 1 {
		return nil
	}
	scheme, secret, _ := strings.Cut(values[0], " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return (*c.tokens.Load())[sha256.Sum256([]byte(strings.TrimSpace(secret)))]
}
