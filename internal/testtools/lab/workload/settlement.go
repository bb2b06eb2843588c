package workload

import (
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Each firm has a few settlement accounts in each of three currencies, with conflictBalance, so that concurrent cases
// compete for their funds.
const (
	firstSettlementAccount = 1 << 40
	settlementAccountCount = 2
	// PendingCurrencyIndex is the currency of reservations and queued payments.
	PendingCurrencyIndex = 2
	// MaxSettlementAmount is the agent's limit for one transfer.
	MaxSettlementAmount protocol.Amount = 500
)

// SettlementCurrencies are those of the settlement accounts. The first has a settlement agent.
var SettlementCurrencies = [...]protocol.Currency{currency, {'U', 'S', 'D'}, {'G', 'B', 'P'}}

func getSettlementAccount(firm, currencyIndex, offset int) protocol.AccountID {
	return protocol.NewAccountID(protocol.FirmID(firm), uint64(firstSettlementAccount+currencyIndex*settlementAccountCount+offset))
}

func (w *Workload) getSettlementRanges(firm int) (ranges []protocol.AccountRange) {
	if w.scenario.Load.SettlementsPerSecond == 0 {
		return nil
	}
	for index, currency := range SettlementCurrencies {
		ranges = append(ranges, protocol.AccountRange{First: getSettlementAccount(firm, index, 0), Count: settlementAccountCount, Currency: currency, Balance: conflictBalance})
	}
	return ranges
}

// DrawSettlementTransfer returns a plain transfer between settlement accounts of two firms, which may be equal.
func DrawSettlementTransfer(source *rand.ChaCha8, payer, payee, currencyIndex int) protocol.Transfer {
	random := rand.New(source)
	offset := random.IntN(settlementAccountCount)
	transfer := protocol.Transfer{
		Debit: getSettlementAccount(payer, currencyIndex, offset), Credit: getSettlementAccount(payee, currencyIndex, (offset+1)%settlementAccountCount),
		Currency: SettlementCurrencies[currencyIndex], Amount: 10 + protocol.Amount(random.IntN(int(MaxSettlementAmount)-10)),
	}
	_, _ = source.Read(transfer.ID[:]) // ChaCha8.Read never fails
	return transfer
}

// CountSettlementCases returns the number of settlement cases in a run whose load ends at end.
func (w *Workload) CountSettlementCases(end time.Duration) int {
	return int(w.scenario.Load.SettlementsPerSecond * end.Seconds())
}

// BuildAgent returns the run's settlement agent, firm 0. Its daily limit is about three quarters of what the cases ask for.
func (w *Workload) BuildAgent(key protocol.PublicKey, end time.Duration) *protocol.SettlementAgent {
	return &protocol.SettlementAgent{
		Currency: SettlementCurrencies[0], PublicKey: key, MaxAmount: MaxSettlementAmount,
		DailyLimit: MaxSettlementAmount * protocol.Amount(1+w.CountSettlementCases(end)/8),
	}
}
