package auditlog

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var usd = protocol.Currency{'U', 'S', 'D'}

func buildRecord(id int, amount protocol.Amount) Record {
	return Record{Key: Key{Token: "app", TransferID: protocol.TransferID{1, byte(id), byte(id >> 8)}}, Payment: Payment{Currency: usd, Amount: amount, KnownHeight: 5}}
}

func getTotal(log *Log) int64 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.advanceDay()
	return log.totals.amounts[totalKey{"app", usd}].Int().Int64()
}

func settleAt(height uint64) Outcome {
	return Outcome{Status: client.StatusSettled, Result: protocol.ResultSettled, Position: protocol.Position{Height: height}}
}

func TestChargeIsReleasedOnlyIfNoAttemptMovesMoney(t *testing.T) {
	unsent, unknown := Outcome{Status: client.StatusPending, HasNoEffect: true}, Outcome{Status: client.StatusPending}
	for name, test := range map[string]struct {
		attempts      []Outcome
		expectedTotal int64
	}{
		"settled":                  {[]Outcome{settleAt(6)}, 7},
		"settled before":           {[]Outcome{settleAt(5)}, 0},
		"rejected":                 {[]Outcome{{Status: client.StatusRejected}}, 0},
		"unsent":                   {[]Outcome{unsent}, 0},
		"unknown, then unsent":     {[]Outcome{unknown, unsent}, 7},
		"unknown, then settled":    {[]Outcome{unknown, settleAt(6)}, 7},
		"unknown, then a conflict": {[]Outcome{unknown, {Status: client.StatusRefused}}, 0},
	} {
		log, record := require.Value(Open(memfs.New(), "/audit")), buildRecord(1, 7)
		for _, outcome := range test.attempts {
			if _, err := log.Accept([]Record{record}, map[protocol.Currency]protocol.Amount{usd: 7}); err != nil {
				t.Fatalf("%s: %+v", name, err)
			}
			log.Finish(record.Key, outcome)
		}
		if total := getTotal(log); total != test.expectedTotal {
			t.Errorf("%s: the total is %d, expected %d", name, total, test.expectedTotal)
		}
	}
}

func TestLimitDoesNotOverflowAndEndsAtMidnight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, limits := memfs.New(), map[protocol.Currency]protocol.Amount{usd: math.MaxInt64}
		log := require.Value(Open(disk, "/audit"))
		if _, err := log.Accept([]Record{buildRecord(1, math.MaxInt64), buildRecord(2, math.MaxInt64), buildRecord(3, 3)}, limits); err == nil {
			t.Error("a sum of 2^64+1 is within the limit")
		}
		for day := range 2 {
			if _, err := log.Accept([]Record{buildRecord(day, math.MaxInt64)}, limits); err != nil {
				t.Fatalf("day %d: %+v", day, err)
			}
			time.Sleep(dayLength - time.Second)
			require.NoError(t, log.Close())
			if log = require.Value(Open(disk, "/audit")); getTotal(log) != math.MaxInt64 {
				t.Errorf("before midnight the total is %d", getTotal(log))
			}
			time.Sleep(time.Second)
		}
	})
}

// After any power loss, the total covers each payment that was signed and may have settled, and each only once.
func TestTotalSurvivesPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, disk := rand.New(rand.NewPCG(1, 2)), memfs.New()
		log := require.Value(Open(disk, "/audit"))
		var expectedTotal int64
		for id := range 1000 {
			record := buildRecord(id, protocol.Amount(1+random.IntN(100)))
			for isFinished := false; !isFinished; {
				batch, _ := log.Accept([]Record{record}, nil)
				require.NoError(t, log.Sync(batch))
				switch choice := random.IntN(10); {
				case choice == 0:
					require.NoError(t, log.WriteSnapshot())
				case choice == 1:
					disk = disk.Crash(random)
					if log = require.Value(Open(disk, "/audit")); getTotal(log) < expectedTotal+int64(record.Amount) {
						t.Fatalf("after payment %d the total is %d, expected at least %d", id, getTotal(log), expectedTotal+int64(record.Amount))
					}
				case choice < 5:
					log.Finish(record.Key, Outcome{Status: client.StatusRejected})
					isFinished = true
				default:
					log.Finish(record.Key, settleAt(6))
					expectedTotal, isFinished = expectedTotal+int64(record.Amount), true
				}
			}
		}
		if total := getTotal(log); total != expectedTotal {
			t.Errorf("the total is %d, expected %d", total, expectedTotal)
		}
	})
}

func TestOnlyAPaymentThatMayMoveMoneyKeepsACharge(t *testing.T) {
	log, message := require.Value(Open(memfs.New(), "/audit")), buildRecord(1, 0)
	message.Kind, message.Currency = protocol.TransferMessage, protocol.NoCurrency
	if _, err := log.Accept([]Record{message}, nil); err != nil {
		t.Fatalf("%+v", err)
	}
	log.Finish(message.Key, Outcome{Status: client.StatusDelivered, Position: protocol.Position{Height: 6}})
	if count := len(log.totals.openCharges); count != 0 {
		t.Errorf("%d charges are open after a delivered message, expected 0", count)
	}
}
