package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// closedAccount is open only while faultyLedger.isAccountOpen is set.
const closedAccount protocol.AccountID = 99

// linkFault is the state of the network between the client and one validator.
type linkFault int

const (
	linkWorks linkFault = iota
	linkRefusesConnections
	// linkDropsPackets makes each dial time out, and open requests get no answer.
	linkDropsPackets
	// linkLosesResponses delivers each request, and then breaks its connection.
	linkLosesResponses
	linkOverloaded
	linkFaultCount
)

// faultyLedger applies the API's rules for refusals and expiry in virtual time, behind an http.RoundTripper. The host of a URL is
// an index in links.
type faultyLedger struct {
	t      *testing.T
	client *client.Client

	mutex                   sync.Mutex
	links                   []linkFault
	isHalted, isAccountOpen bool
	height                  uint64
	ledgerTime              protocol.Time
	queue                   []*protocol.Transaction
	outcomes                map[protocol.TransferID]client.Outcome
}

func runFaultyLedger(t *testing.T, validatorCount int, test func(*testing.T, *faultyLedger)) {
	synctest.Test(t, func(t *testing.T) {
		l := &faultyLedger{t: t, links: make([]linkFault, validatorCount), outcomes: make(map[protocol.TransferID]client.Outcome)}
		config := client.Config{HTTPClient: &http.Client{Transport: l}, Network: testNetwork, Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Expiry: 20 * time.Second}
		for index := range validatorCount {
			config.URLs = append(config.URLs, fmt.Sprint("http://", index))
		}
		l.client = require.Value(client.New(config))
		l.certifyBlock()
		go func() {
			for sleepInContext(t.Context(), modelRoundInterval) {
				l.update(l.certifyBlock)
			}
		}()
		test(t, l)
		l.client.Close()
		time.Sleep(4 * client.DefaultAttemptTimeout) // ends the probes
	})
}

func sleepInContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *faultyLedger) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

func (l *faultyLedger) isSettled(id protocol.TransferID) (isSettled bool) {
	l.update(func() { isSettled = l.outcomes[id].Status == client.StatusSettled })
	return isSettled
}

func (l *faultyLedger) certifyBlock() {
	if l.isHalted {
		return
	}
	l.height++
	l.ledgerTime = max(l.ledgerTime+1, protocol.Time(time.Now().UnixMilli()))
	for _, transaction := range l.queue {
		for _, transfer := range transaction.Transfers {
			if _, isUsed := l.outcomes[transfer.ID]; isUsed || l.ledgerTime > transaction.Expiry {
				continue
			}
			outcome := client.Outcome{Status: client.StatusSettled, Result: protocol.ResultSettled, Position: protocol.Position{Height: l.height}}
			if !l.canSettle(&transfer) {
				outcome.Status, outcome.Result = client.StatusRejected, protocol.ResultUnknownCreditAccount
			}
			l.outcomes[transfer.ID] = outcome
		}
	}
	l.queue = nil
}

func (l *faultyLedger) canSettle(transfer *protocol.Transfer) bool {
	return transfer.Credit != closedAccount || l.isAccountOpen
}

// findOutcome returns the position or the expiry of a transfer, or StatusPending.
func (l *faultyLedger) findOutcome(transaction *protocol.Transaction, index int) client.Outcome {
	outcome, hasPosition := l.outcomes[transaction.Transfers[index].ID]
	if !hasPosition {
		outcome = client.Outcome{Status: client.StatusPending, Height: l.height, LedgerTime: l.ledgerTime}
		if l.ledgerTime > transaction.Expiry {
			outcome.Status = client.StatusExpired
		}
	}
	outcome.TransferIndex, outcome.ID = index, transaction.Transfers[index].ID
	return outcome
}

// admitTransaction queues the transaction, or returns the code of each transfer's refusal.
func (l *faultyLedger) admitTransaction(transaction *protocol.Transaction, fault linkFault, requiresAllValid bool) (codes []client.Code) {
	validCount, invalidCount := 0, 0
	for index := range transaction.Transfers {
		code := client.CodeOtherTransferRefused
		switch {
		case l.findOutcome(transaction, index).Status != client.StatusPending:
		case fault == linkOverloaded:
			code = client.CodeOverloaded
		case l.canSettle(&transaction.Transfers[index]):
			validCount++
		default:
			code = client.CodeUnknownCreditAccount
			invalidCount++
		}
		codes = append(codes, code)
	}
	if validCount == 0 || requiresAllValid && invalidCount > 0 {
		return codes
	}
	l.queue = append(l.queue, transaction)
	return nil
}

func (l *faultyLedger) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, linkIndex := request.Context(), require.Value(strconv.Atoi(request.URL.Host))
	var fault linkFault
	var height uint64
	l.update(func() { fault, height = l.links[linkIndex], l.height })
	switch fault {
	case linkRefusesConnections:
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	case linkDropsPackets:
		sleepInContext(ctx, 3*time.Second)
		return nil, &net.OpError{Op: "dial", Err: context.DeadlineExceeded}
	default:
		time.Sleep(modelRoundTrip)
	}
	response := &http.Response{StatusCode: http.StatusOK, Request: request}
	if request.Method == http.MethodGet {
		response.Body = io.NopCloser(bytes.NewReader(require.Value(json.Marshal(client.Health{Height: height}))))
		return response, nil
	}
	var body client.SubmitRequest
	require.NoError(l.t, json.NewDecoder(request.Body).Decode(&body))
	stream := &faultyStream{ledger: l, ctx: ctx, linkIndex: linkIndex}
	requiresAllValid := bytes.Contains(fmt.Append(nil, request.Header["Prefer"]), []byte(client.PreferAllValid))
	l.update(func() {
		for transactionIndex, encoded := range body.Transactions {
			transaction := require.Value(protocol.ParseTransaction(testNetwork, encoded))
			stream.transactions = append(stream.transactions, transaction)
			codes := l.admitTransaction(transaction, fault, requiresAllValid)
			for index := range transaction.Transfers {
				outcome := l.findOutcome(transaction, index)
				if outcome.TransactionIndex = transactionIndex; outcome.Status == client.StatusPending && codes != nil {
					outcome.Status, outcome.Code = client.StatusRefused, codes[index]
				}
				stream.unreported = append(stream.unreported, outcome)
			}
		}
	})
	if fault == linkLosesResponses {
		return nil, syscall.ECONNRESET
	}
	response.Body = io.NopCloser(io.MultiReader(bytes.NewReader([]byte("\n")), stream))
	return response, nil
}

// faultyStream reports one outcome in each Read, so that other events can fall between two of one transaction.
type faultyStream struct {
	ledger       *faultyLedger
	ctx          context.Context
	linkIndex    int
	transactions []*protocol.Transaction
	unreported   []client.Outcome
	line         bytes.Buffer
}

func (s *faultyStream) Read(buffer []byte) (count int, err error) {
	for delay := time.Millisecond; s.line.Len() == 0 && len(s.unreported) > 0 && err == nil; delay = 100 * time.Millisecond {
		if !sleepInContext(s.ctx, delay) {
			return 0, s.ctx.Err()
		}
		s.ledger.update(func() { err = s.writeNextOutcome() })
	}
	if err != nil {
		return 0, err
	}
	return s.line.Read(buffer)
}

func (s *faultyStream) writeNextOutcome() error {
	switch s.ledger.links[s.linkIndex] {
	case linkDropsPackets:
		return nil
	case linkRefusesConnections, linkLosesResponses:
		return errors.New("the connection was reset")
	default:
	}
	for index, outcome := range s.unreported {
		if transactionIndex := outcome.TransactionIndex; outcome.Status == client.StatusPending {
			outcome = s.ledger.findOutcome(s.transactions[transactionIndex], outcome.TransferIndex)
			outcome.TransactionIndex = transactionIndex
		}
		if outcome.Status != client.StatusPending {
			s.unreported = append(s.unreported[:index], s.unreported[index+1:]...)
			return json.NewEncoder(&s.line).Encode(outcome)
		}
	}
	return nil
}

func (l *faultyLedger) send(transfer protocol.Transfer, timeout time.Duration) (client.Outcome, error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), timeout)
	defer cancel()
	return l.client.Send(ctx, transfer)
}

func (l *faultyLedger) submit(transfers []protocol.Transfer, timeout time.Duration) []client.Outcome {
	ctx, cancel := context.WithTimeout(l.t.Context(), timeout)
	defer cancel()
	outcomes, _ := l.client.Submit(ctx, []*protocol.Transaction{require.Value(l.client.Sign(transfers...))}, nil) // the error only repeats StatusPending
	return outcomes
}

func (l *faultyLedger) schedule(delay time.Duration, change func()) {
	time.AfterFunc(delay, func() { l.update(change) })
}
