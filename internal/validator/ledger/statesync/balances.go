package statesync

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// balancesPerPage is the length of every page of a table but the last. It is a consensus rule.
const balancesPerPage = 8192

func compareAccount(balance Balance, account protocol.AccountID) int {
	return cmp.Compare(balance.Account, account)
}

// balancePage has ascending accounts. Each is encoded as a varint of its distance from the one before, and one of its amount.
type balancePage struct {
	balances []Balance
	encoded  []byte
}

func (p *balancePage) Code(c *codec.Coder) {
	var account protocol.AccountID
	if !c.IsDecoding() {
		p.encoded = p.encoded[:0]
		for _, balance := range p.balances {
			p.encoded = binary.AppendVarint(binary.AppendUvarint(p.encoded, uint64(balance.Account-account)), int64(balance.Amount))
			account = balance.Account
		}
		c.Fixed(p.encoded)
		return
	}
	p.encoded = append(p.encoded[:0], make([]byte, c.Remaining())...)
	c.Fixed(p.encoded)
	p.balances = p.balances[:0]
	for data := p.encoded; len(data) > 0; {
		distance, distanceBytes := binary.Uvarint(data)
		amount, amountBytes := binary.Varint(data[max(distanceBytes, 0):])
		if distanceBytes <= 0 || amountBytes <= 0 {
			c.Fail(errors.New("a page of balances has an invalid varint"))
			return
		}
		account, data = account+protocol.AccountID(distance), data[distanceBytes+amountBytes:]
		p.balances = append(p.balances, Balance{Account: account, Amount: protocol.Amount(amount)})
	}
}

// balanceIterator returns the next balances of an ascending sequence, or none at its end. They are valid until the next call.
type balanceIterator func() ([]Balance, error)

func iterateSlice(balances []Balance) balanceIterator {
	return func() (all []Balance, _ error) {
		all, balances = balances, nil
		return all, nil
	}
}

// iteratePages returns the remaining records of reader, up to an empty one.
func iteratePages(reader *changelog.Reader) balanceIterator {
	var page balancePage
	return func() ([]Balance, error) {
		if exists, err := reader.ReadRecord(&page); !exists {
			return nil, err
		}
		return page.balances, nil
	}
}

// mergeBalances returns each account of inputs once, with its amount in the last input that has it.
func mergeBalances(inputs ...balanceIterator) balanceIterator {
	if len(inputs) == 1 {
		return inputs[0]
	}
	readOlder, readNewer := mergeBalances(inputs[:len(inputs)/2]...), mergeBalances(inputs[len(inputs)/2:]...)
	var older, newer, merged []Balance
	return func() (result []Balance, err error) {
		if len(older) == 0 {
			if older, err = readOlder(); err != nil {
				return nil, err
			}
		}
		if len(newer) == 0 {
			if newer, err = readNewer(); err != nil {
				return nil, err
			}
		}
		if len(older) == 0 {
			result, newer = newer, nil
			return result, nil
		}
		if len(newer) == 0 {
			result, older = older, nil
			return result, nil
		}
		output, olderIndex, newerIndex := merged[:0], 0, 0
		for olderIndex < len(older) && newerIndex < len(newer) && len(output) < balancesPerPage {
			switch left, right := older[olderIndex], newer[newerIndex]; {
			case left.Account < right.Account:
				output, olderIndex = append(output, left), olderIndex+1
			case left.Account == right.Account:
				olderIndex++
				fallthrough
			default:
				output, newerIndex = append(output, right), newerIndex+1
			}
		}
		merged, older, newer = output, older[olderIndex:], newer[newerIndex:]
		return merged, nil
	}
}

// writePages appends the balances of read to the stream that ends with writer, and ends its last chunk.
func writePages(log *changelog.Log, writer *changelog.Writer, height uint64, read balanceIterator) (balanceCount uint64, _ error) {
	var page balancePage
	for {
		balances, err := read()
		if err != nil {
			return 0, err
		}
		if len(balances) == 0 {
			break
		}
		for balanceCount += uint64(len(balances)); len(balances) > 0; {
			count := min(len(balances), balancesPerPage-len(page.balances))
			if page.balances, balances = append(page.balances, balances[:count]...), balances[count:]; len(page.balances) == balancesPerPage {
				if err := writer.AppendRecord(log, height, &page, false); err != nil {
					return 0, err
				}
				page.balances = page.balances[:0]
			}
		}
	}
	if len(page.balances) > 0 {
		return balanceCount, writer.AppendRecord(log, height, &page, true)
	}
	return balanceCount, writer.AppendBytes(log, height, nil, changelog.MaxChunkBytes, true)
}

// sortBalances returns the last amount of each account of balances, in ascending order. It is a radix sort that skips the
// bits in which no two accounts differ, and uses the memory of both arguments for its results.
func sortBalances(balances, scratch []Balance) (distinct, newScratch []Balance) {
	const digitBits, digitMask = 11, 1<<11 - 1
	var anySet, allSet protocol.AccountID = 0, math.MaxUint64
	for _, balance := range balances {
		anySet, allSet = anySet|balance.Account, allSet&balance.Account
	}
	sorted := slices.Grow(scratch[:0], len(balances))[:len(balances)]
	for shift := 0; shift < 64; shift += digitBits {
		if (anySet^allSet)>>shift&digitMask == 0 {
			continue
		}
		var offsets [digitMask + 2]int
		for _, balance := range balances {
			offsets[balance.Account>>shift&digitMask+1]++
		}
		for digit := range digitMask {
			offsets[digit+1] += offsets[digit]
		}
		for _, balance := range balances {
			offset := &offsets[balance.Account>>shift&digitMask]
			sorted[*offset] = balance
			*offset++
		}
		balances, sorted = sorted, balances
	}
	distinct = balances[:0]
	for index, balance := range balances {
		if index+1 == len(balances) || balances[index+1].Account != balance.Account {
			distinct = append(distinct, balance)
		}
	}
	return distinct, sorted
}
