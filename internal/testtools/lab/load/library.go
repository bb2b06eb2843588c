package load

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// fallbackCount validators of other firms follow those that the ingress mode selects.
const fallbackCount = 2

// library is one firm's client.Client on this host.
type library struct {
	driver *Driver
	client *client.Client

	// submissions has each open submission by its signature, and transfers each of their transfers. They identify
	// what the client's requests carry.
	mutex       sync.Mutex
	submissions map[protocol.Signature]*submission
	transfers   map[protocol.TransferID]expectedTransfer
}

// selectLibraryValidators returns the validators that the ingress mode gives firm, with this host's first, and two
// of other firms. Those are validators that no fault targets, on other hosts than ingress, if there are any.
func (d *Driver) selectLibraryValidators(firm int) (ingress, fallbacks []int) {
	layout := d.plan.Layout
	var remoteIngress, others []int
	for _, validator := range d.plan.Scenario.NewRandom(fmt.Sprint("library ", firm)).Perm(len(layout.Validators)) {
		isGateway := layout.Gateways != nil && slices.Contains(layout.Gateways[firm], validator)
		switch isLocal := d.plan.GetHostIndex(validator) == d.hostIndex; {
		case isLocal && (isGateway || layout.Gateways == nil):
			ingress = append(ingress, validator)
		case isGateway:
			remoteIngress = append(remoteIngress, validator)
		case layout.Validators[validator].Firm != firm:
			others = append(others, validator)
		}
	}
	if len(ingress) == 0 {
		// The firm's transactions start at other hosts, so its client stays idle.
		return d.validators[:1], nil
	}
	ingress = append(ingress, remoteIngress...)
	var independent, colocated, targeted []int
	for _, validator := range others {
		switch {
		case d.plan.Schedule.IsTargeted(validator):
			targeted = append(targeted, validator)
		case slices.ContainsFunc(ingress, func(other int) bool { return d.plan.GetHostIndex(other) == d.plan.GetHostIndex(validator) }):
			colocated = append(colocated, validator)
		default:
			independent = append(independent, validator)
		}
	}
	others = slices.Concat(independent, colocated, targeted)
	return ingress, others[:min(len(others), fallbackCount)]
}

// newLibrary returns a client with the default configuration, whose HTTP exchanges are recorded.
func (d *Driver) newLibrary(firm int) (_ *library, err error) {
	httpClient, err := d.newFirmHTTPClient(firm)
	if err != nil {
		return nil, err
	}
	l := &library{driver: d, submissions: make(map[protocol.Signature]*submission), transfers: make(map[protocol.TransferID]expectedTransfer)}
	transport := &recordingTransport{validatorTransport: d.newValidatorTransport(httpClient.Transport), library: l}
	httpClient.Transport = transport
	ingress, fallbacks := d.selectLibraryValidators(firm)
	l.client, err = client.New(client.Config{
		URLs: transport.registerURLs(ingress), FallbackURLs: transport.registerURLs(fallbacks), Verifier: new(verify.BlockVerifier),
		Network: d.plan.Network, Firm: protocol.FirmID(firm), HTTPClient: httpClient,
	})
	return l, err
}

func (l *library) addSubmissions(submissions []*submission) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range submissions {
		l.submissions[s.transaction.Signature] = s
		for offset := range s.transaction.Transfers {
			transfer := &s.transaction.Transfers[offset]
			l.transfers[transfer.ID] = expectedTransfer{Transfer: transfer, firm: s.transaction.Firm, index: s.item.Index + uint32(offset)}
		}
	}
}

func (l *library) removeSubmissions(submissions []*submission) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range submissions {
		delete(l.submissions, s.transaction.Signature)
		for offset := range s.transaction.Transfers {
			delete(l.transfers, s.transaction.Transfers[offset].ID)
		}
	}
}

// findLookup returns the open transfer whose lookup has urlPath, or nil.
func (l *library) findLookup(urlPath string) *expectedTransfer {
	var id protocol.TransferID
	if id.UnmarshalText([]byte(path.Base(urlPath))) != nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if expected, isOpen := l.transfers[id]; isOpen && expected.formatPath() == urlPath {
		return &expected
	}
	return nil
}

// libraryCall identifies the submissions that can share a call of a client.
type libraryCall struct {
	firm uint16
	kind workload.Kind
}

// submit makes one call of the client for submissions of one workload.Kind, and records each outcome as the client reports it.
func (l *library) submit(ctx context.Context, submissions []*submission) {
	d, kind := l.driver, submissions[0].item.Kind
	l.addSubmissions(submissions)
	defer l.removeSubmissions(submissions)
	transactions, pendingCounts := make([]*protocol.Transaction, len(submissions)), make([]uint16, len(submissions))
	for index, s := range submissions {
		transactions[index], pendingCounts[index] = s.transaction, s.item.TransferCount
	}
	submit := l.client.Submit
	if kind == workload.KindDuplicate {
		submit = l.client.Resubmit
	}
	exchange := d.beginExchange(submissions[0].validator)
	// An error leaves a transfer without an outcome, which the checker reports as unresolved.
	_, _ = submit(ctx, transactions, func(outcome client.Outcome) {
		s, answer := submissions[outcome.TransactionIndex], d.convertOutcome(exchange, &outcome)
		answer.Transfer, answer.IsLibraryResult = s.item.Index+uint32(outcome.TransferIndex), true
		d.recordAnswers(answer)
		if pendingCounts[outcome.TransactionIndex]--; pendingCounts[outcome.TransactionIndex] == 0 && kind != workload.KindInvalid {
			d.finishSubmission(ctx, s)
		}
	})
}
