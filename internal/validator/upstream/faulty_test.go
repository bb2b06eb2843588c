package upstream_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream/upstreamtest"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const validatorCount = 3

// runWithEachFault calls test in virtual time for each of faults, and each index of the only honest validator.
func runWithEachFault(t *testing.T, faults map[string]http.HandlerFunc, test func(t *testing.T, connect func(honest upstreamtest.Validator) *upstream.Validators)) {
	for name, fault := range faults {
		for honestIndex := range validatorCount {
			t.Run(fmt.Sprint(name, "/", honestIndex), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					test(t, func(honest upstreamtest.Validator) *upstream.Validators {
						validators := slices.Repeat([]upstreamtest.Validator{{GetReport: func() api.Report { return api.Report{Height: 1 << 30} }, Handle: fault}}, validatorCount)
						validators[honestIndex] = honest
						return upstreamtest.Connect(t, validators...)
					})
				})
			})
		}
	}
}

func delayHandler(delay time.Duration, handle http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if upstreamtest.Sleep(request, delay) {
			handle(writer, request)
		}
	}
}

var validObject = []byte("valid")

func writeObject(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(validObject) }

func fetchBlock(t *testing.T, validators *upstream.Validators, height uint64) error {
	_, err := validators.Fetch(t.Context(), catchup.Request{Kind: catchup.KindCertifiedBlock, Key: binary.BigEndian.AppendUint64(nil, height), Verify: func(data []byte) error {
		if !bytes.Equal(data, validObject) {
			return errors.New("invalid object")
		}
		return nil
	}})
	return err
}

func TestFaultyValidatorsDelayOnlyTheFirstDownloads(t *testing.T) {
	runWithEachFault(t, map[string]http.HandlerFunc{
		"silent":       delayHandler(time.Hour, writeObject),
		"slow":         delayHandler(200*time.Millisecond, writeObject),
		"late invalid": delayHandler(40*time.Millisecond, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "forged") }),
		"late absent":  delayHandler(4*time.Second, http.NotFound),
	}, func(t *testing.T, connect func(upstreamtest.Validator) *upstream.Validators) {
		validators := connect(upstreamtest.Validator{GetReport: func() api.Report { return api.Report{Height: 100} }, Handle: delayHandler(time.Millisecond, writeObject)})
		startTime := time.Now()
		for height := range uint64(100) {
			var downloads sync.WaitGroup
			for range 16 {
				downloads.Go(func() {
					if err := fetchBlock(t, validators, height+1); err != nil {
						t.Error(err)
					}
				})
			}
			downloads.Wait()
		}
		if elapsed := time.Since(startTime); elapsed > 500*time.Millisecond {
			t.Errorf("100 blocks took %v, expected at most 500ms", elapsed)
		}
	})
}

func TestDownloadUsesAValidatorThatReportsTheBlockAfterItsStart(t *testing.T) {
	runWithEachFault(t, map[string]http.HandlerFunc{"silent": delayHandler(time.Hour, writeObject)}, func(t *testing.T, connect func(upstreamtest.Validator) *upstream.Validators) {
		var height atomic.Uint64
		validators := connect(upstreamtest.Validator{GetReport: func() api.Report { return api.Report{Height: height.Load()} }, Handle: writeObject})
		time.AfterFunc(time.Second, func() { height.Store(1) })
		startTime := time.Now()
		if err := fetchBlock(t, validators, 1); err != nil || time.Since(startTime) > time.Second+2*upstreamtest.ReportInterval {
			t.Errorf("the download gave %v after %v, expected the block after 1s", err, time.Since(startTime))
		}
	})
}

func answerWith(status wire.TransferStatus, code wire.Code) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		upstreamtest.WriteJSON(writer, wire.Outcome{Status: status, Code: code, RetryAfterMillis: wire.MaxWaitMillis})
	}
}

type headChain struct {
	ledgertest.Chain
	store *ledger.Ledger
}

func (c headChain) Head() *execution.Head { return c.store.Head() }

// startForwarder runs a Forwarder on a ledger that gets an empty block in each round of a second while isHalted is false.
func startForwarder(t *testing.T, validators *upstream.Validators, isHalted *atomic.Bool) (*upstream.Forwarder, ledgertest.Builder) {
	secrets, genesis := *ledgertest.GetNetwork(), *ledgertest.GetNetwork().Genesis
	secrets.Genesis, genesis.Parameters.RoundIntervalMillis = &genesis, 1000
	store := require.Value(ledger.Open(memfs.New(), "/data", &genesis, nil))
	forwarder := upstream.NewForwarder(validators, store)
	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { forwarder.Run(ctx) })
	tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if isHalted.Load() {
				continue
			}
			block, head := new(protocol.CertifiedBlock), store.Head()
			executed := require.Value(store.Execute(nil, head.Header.Timestamp+1, 0, nil))
			executed.FillHeader(&block.Header)
			block.Header.Parent, block.Certificate.Committee.Votes = head.Hash, make([]protocol.CommitteeSignature, 1)
			if err := store.Commit(block, executed); err != nil {
				t.Error(err)
			}
		}
	})
	t.Cleanup(func() {
		stop()
		tasks.Wait()
		require.NoError(t, store.Close())
	})
	return forwarder, ledgertest.NewBuilder(t, &secrets, headChain{store: store})
}

func buildPayment(builder *ledgertest.Builder) *protocol.Transaction {
	return builder.BuildPayment(builder.NewTransfer(ledgertest.NewAccount(0, 0), ledgertest.NewAccount(1, 0), 1))
}

// newCountingValidator counts the submissions that it answers with handle.
func newCountingValidator(count *atomic.Int32, handle http.HandlerFunc) upstreamtest.Validator {
	return upstreamtest.Validator{GetReport: func() api.Report { return api.Report{} }, Handle: func(writer http.ResponseWriter, request *http.Request) {
		count.Add(1)
		handle(writer, request)
	}}
}

func TestEveryTransactionReachesTheHonestValidator(t *testing.T) {
	faults := map[string]http.HandlerFunc{
		"pending":      answerWith(wire.StatusPending, ""),
		"late pending": delayHandler(1900*time.Millisecond, answerWith(wire.StatusPending, "")),
		"settled":      answerWith(wire.StatusSettled, ""),
		"expired":      answerWith(wire.StatusExpired, ""),
		"conflict":     answerWith(wire.StatusRefused, wire.CodeIDConflict),
		"rate limited": answerWith(wire.StatusRefused, wire.CodeRateLimited),
		"invalid":      answerWith(wire.StatusRefused, wire.CodeInvalidSignature),
		"empty":        func(http.ResponseWriter, *http.Request) {},
		"silent":       delayHandler(time.Hour, http.NotFound),
	}
	for kind, test := range map[string]struct {
		build   func(*ledgertest.Builder) *protocol.Transaction
		timeout time.Duration
	}{
		"payment": {buildPayment, 25 * time.Second},
		"revocation": {func(builder *ledgertest.Builder) *protocol.Transaction {
			return builder.BuildAdministration(0, ledgertest.BuildKeyAction(protocol.ActionRevokeKey, ledgertest.GetFirmKey(protocol.RolePayment, builder.Secrets.Firms[0].Payment)))
		}, 2500 * time.Millisecond},
	} {
		t.Run(kind, func(t *testing.T) {
			runWithEachFault(t, faults, func(t *testing.T, connect func(upstreamtest.Validator) *upstream.Validators) {
				var count atomic.Int32
				forwarder, builder := startForwarder(t, connect(newCountingValidator(&count, answerWith(wire.StatusPending, ""))), new(atomic.Bool))
				require.NoError(t, forwarder.SubmitAll([]*protocol.Transaction{test.build(&builder)})[0])
				time.Sleep(test.timeout)
				if pendingCount, _ := forwarder.MeasurePending(); count.Load() == 0 || pendingCount != 1 {
					t.Errorf("after %v the honest validator has %d copies and the observer %d, expected at least 1 at each", test.timeout, count.Load(), pendingCount)
				}
			})
		})
	}
}

func TestValidatorLosesItsPreferenceByADropButNotByAHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firstCount, secondCount atomic.Int32
		var isHalted atomic.Bool
		isHalted.Store(true)
		acknowledge := answerWith(wire.StatusPending, "")
		forwarder, builder := startForwarder(t, upstreamtest.Connect(t, newCountingValidator(&firstCount, acknowledge), newCountingValidator(&secondCount, acknowledge)), &isHalted)
		submitAndExpect := func(expectedFirst, expectedSecond int32) {
			t.Helper()
			require.NoError(t, forwarder.SubmitAll([]*protocol.Transaction{buildPayment(&builder)})[0])
			if firstCount.Load() != expectedFirst || secondCount.Load() != expectedSecond {
				t.Fatalf("the validators have %d and %d requests, expected %d and %d", firstCount.Load(), secondCount.Load(), expectedFirst, expectedSecond)
			}
		}
		submitAndExpect(1, 0)
		time.Sleep(time.Minute)
		submitAndExpect(2, 0)
		isHalted.Store(false)
		time.Sleep(7 * time.Second)
		submitAndExpect(3, 0)
		time.Sleep(6 * time.Second)
		isHalted.Store(true)
		time.Sleep(time.Minute)
		submitAndExpect(3, 3)
	})
}

func TestTransactionIsReleasedOnceEveryValidatorCallsItDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int32
		validator := newCountingValidator(&count, answerWith(wire.StatusRefused, wire.CodeGroupConflict))
		forwarder, builder := startForwarder(t, upstreamtest.Connect(t, validator, validator), new(atomic.Bool))
		require.NoError(t, forwarder.SubmitAll([]*protocol.Transaction{buildPayment(&builder)})[0])
		time.Sleep(2 * time.Second)
		if pendingCount, _ := forwarder.MeasurePending(); pendingCount != 0 {
			t.Errorf("the observer holds %d transfers, expected 0", pendingCount)
		}
	})
}

func TestTransactionIsReleasedIfItsOpenTransfersCanTakeNoPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int32
		forwarder, builder := startForwarder(t, upstreamtest.Connect(t, newCountingValidator(&count, answerWith(wire.StatusPending, ""))), new(atomic.Bool))
		transaction := buildPayment(&builder)
		transaction.Transfers[0].Debit = ledgertest.NewAccount(2, 0)
		require.NoError(t, forwarder.SubmitAll([]*protocol.Transaction{transaction})[0])
		time.Sleep(3 * time.Second)
		if pendingCount, _ := forwarder.MeasurePending(); pendingCount != 0 {
			t.Errorf("the observer holds %d transfers from another firm's account, expected 0", pendingCount)
		}
	})
}
