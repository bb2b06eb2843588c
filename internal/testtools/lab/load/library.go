package load

import (
	"context"
	"fmt"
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
	// submissions has each open *submission by its signature, and transfers each of their expectedTransfer
	// values by the path of its lookup. They identify what the client's requests carry.
	submissions, transfers sync.Map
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
	l := &library{driver: d}
	transport := &recordingTransport{validatorTransport: d.newValidatorTransport(httpClient.Transport), library: l}
	httpClient.Transport = transport
	ingress, fallbacks := d.selectLibraryValidators(firm)
	l.client, err = client.New(client.Config{
		URLs: transport.registerURLs(ingress), FallbackURLs: transport.registerURLs(fallbacks), Verifier: new(verify.BlockVerifier),
		Network: d.plan.Network, Firm: protocol.FirmID(firm), HTTPClient: httpClient,
	})
	return l, err
}

// submit makes one call of the client for s, and records each outcome that it returns.
func (l *library) submit(ctx context.Context, s *submission) {
	d, transaction := l.driver, s.transaction
	l.submissions.Store(transaction.Signature, s)
	defer l.submissions.Delete(transaction.Signature)
	for offset := range transaction.Transfers {
		expected := expectedTransfer{Transfer: &transaction.Transfers[offset], firm: transaction.Firm, index: s.item.Index + uint32(offset)}
		path := expected.formatPath()
		l.transfers.Store(path, expected)
		defer l.transfers.Delete(path)
	}
	submit := l.client.Submit
	if s.item.Kind == workload.KindDuplicate {
		submit = l.client.Resubmit
	}
	exchange := d.beginExchange(s.validator)
	_, err := submit(ctx, []*protocol.Transaction{transaction}, func(outcome client.Outcome) {
		answer := d.convertOutcome(exchange, &outcome)
		answer.Transfer, answer.IsLibraryResult = s.item.Index+uint32(outcome.TransferIndex), true
		d.recordAnswers(answer)
	})
	// After an error the outcome is unknown, and the checker reports the transfer as unresolved.
	if err == nil && s.item.Kind != workload.KindInvalid {
		d.finishSubmission(ctx, s)
	}
}
