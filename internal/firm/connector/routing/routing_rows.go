package routing

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// routingRows has the rows of a routing table in about 1.5 times the size of its file, without pointers. A map for
// each identifier would take 10 times that size.
type routingRows struct {
	// keys has the result of appendRoutingKey for each row.
	keys []byte
	rows []routingRow
}

type routingRow struct {
	account         protocol.AccountID
	keyOffset, line uint32
	keyLength       uint16
	currency        protocol.Currency
}

// minRowBytes is the length of the shortest valid line.
const minRowBytes = len("iban,DE001,USD,F0-0\n")

func newRoutingRows(data []byte) routingRows {
	rowCount := min(bytes.Count(data, []byte("\n")), len(data)/minRowBytes) + 1
	return routingRows{keys: make([]byte, 0, max(0, len(data)-rowCount*len("bic,,USD,F0-0"))), rows: make([]routingRow, 0, rowCount)}
}

// appendRoutingKey relies on the types having different first letters.
func appendRoutingKey(buffer []byte, identifier iso20022.Identifier) []byte {
	return append(append(buffer, identifier.Type[0]), identifier.Value...)
}

func (r *routingRows) getKey(row routingRow) []byte {
	return r.keys[row.keyOffset:][:row.keyLength]
}

func (r *routingRows) addRow(identifier iso20022.Identifier, currency protocol.Currency, account protocol.AccountID, line int) {
	offset := len(r.keys)
	r.keys = appendRoutingKey(r.keys, identifier)
	r.rows = append(r.rows, routingRow{account: account, keyOffset: uint32(offset), line: uint32(line), keyLength: uint16(len(r.keys) - offset), currency: currency})
}

// sortRows must follow the last addRow. It fails if two rows give an identifier different accounts in one currency.
func (r *routingRows) sortRows() error {
	compare := func(left, right routingRow) int {
		return cmp.Or(bytes.Compare(r.getKey(left), r.getKey(right)), bytes.Compare(left.currency[:], right.currency[:]))
	}
	slices.SortFunc(r.rows, func(left, right routingRow) int {
		return cmp.Or(compare(left, right), cmp.Compare(left.line, right.line))
	})
	for index := 1; index < len(r.rows); index++ {
		if earlier, row := r.rows[index-1], r.rows[index]; compare(earlier, row) == 0 && earlier.account != row.account {
			return fmt.Errorf("line %d: %s has account %s in %s, but an earlier line gives it %s", row.line, r.getKey(row)[1:], row.account, row.currency, earlier.account)
		}
	}
	r.rows = slices.CompactFunc(r.rows, func(left, right routingRow) bool { return compare(left, right) == 0 })
	return nil
}

// findAccounts returns nil for an identifier without a row.
func (r *routingRows) findAccounts(identifier iso20022.Identifier) (accounts map[protocol.Currency]protocol.AccountID) {
	key := appendRoutingKey(nil, identifier)
	index, _ := slices.BinarySearchFunc(r.rows, key, func(row routingRow, key []byte) int { return bytes.Compare(r.getKey(row), key) })
	for ; index < len(r.rows) && bytes.Equal(r.getKey(r.rows[index]), key); index++ {
		if accounts == nil {
			accounts = make(map[protocol.Currency]protocol.AccountID)
		}
		accounts[r.rows[index].currency] = r.rows[index].account
	}
	return accounts
}
