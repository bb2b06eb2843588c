package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// dispatchInterval is the least time between two rounds of requests. Transactions for one validator or client
	// that become due within it share a request or a call. Their wait counts as latency.
	dispatchInterval = time.Millisecond
	maxRequestBytes  = 256 << 10
	maxRequestCount  = 512 // transfers
	// responseAllowance lets a validator end the wait itself, before the client cancels the request.
	responseAllowance = 100 * time.Millisecond
	// immediateRetries is enough to find a live validator when most are down.
	immediateRetries = 12
)

// submission is one client's attempts to get the outcome of one transaction.
type submission struct {
	item    workload.Item
	encoded []byte
	// usesLibrary sends transaction through its firm's client library, which selects the validators.
	usesLibrary bool
	transaction *protocol.Transaction // nil without usesLibrary
	validator   int                   // of the next or the last attempt
	// failureCount and overloadCount count the attempts that ended early, since the last that did not.
	failureCount, overloadCount int
}

type submitQueue struct {
	mutex          sync.Mutex
	first, retries []*submission
	signal         chan struct{}
}

func (q *submitQueue) push(list *[]*submission, submissions ...*submission) {
	q.mutex.Lock()
	*list = append(*list, submissions...)
	q.mutex.Unlock()
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

// submitter is the signing pipeline, queue, requests and connections that some firms share.
type submitter struct {
	hasFirm   []bool
	queue     submitQueue
	endpoints map[int]*client.Endpoint
}

// newSubmitters gives each firm with a burst its own submitter, so that it delays no other firm inside the lab.
func (d *Driver) newSubmitters() []*submitter {
	firmCount := d.plan.Scenario.Validators.FirmCount
	newSubmitter := func(hasFirm []bool, endpoints map[int]*client.Endpoint) *submitter {
		return &submitter{hasFirm: hasFirm, queue: submitQueue{signal: make(chan struct{}, 1)}, endpoints: endpoints}
	}
	shared := newSubmitter(slices.Repeat([]bool{true}, firmCount), d.endpoints)
	submitters := []*submitter{shared}
	for _, phase := range d.plan.Scenario.Load.Phases {
		if firm := phase.Burst.Firm; phase.Burst.TransfersPerS > 0 && shared.hasFirm[firm] {
			separate := newSubmitter(make([]bool, firmCount), d.newEndpoints())
			shared.hasFirm[firm], separate.hasFirm[firm] = false, true
			submitters = append(submitters, separate)
		}
	}
	return submitters
}

// listLocalSubmissions returns the first attempts of item that go to this host.
func (d *Driver) listLocalSubmissions(item workload.Item) (submissions []*submission) {
	isResolved := len(d.isResolved) > 0
	for offset := range uint32(item.TransferCount) {
		isResolved = isResolved && d.isResolved[item.Index+offset]
	}
	if isResolved {
		return nil
	}
	if d.plan.GetHostIndex(int(item.Validator)) == d.hostIndex {
		// The second of a conflicting pair, like the copy of a duplicate, must reach a validator of its own.
		submissions = append(submissions, &submission{item: item, validator: int(item.Validator), usesLibrary: d.libraries != nil && !item.IsSecondOfPair()})
	}
	if item.Kind == workload.KindDuplicate && !d.usesConnector(item) && d.plan.GetHostIndex(int(item.SecondValidator)) == d.hostIndex {
		submissions = append(submissions, &submission{item: item, validator: int(item.SecondValidator)})
	}
	return submissions
}

func (d *Driver) scheduleTransactions(ctx context.Context, sender *submitter) {
	futures := make(chan chan []*submission, signAheadGroups)
	d.group.Go(func() { d.signTransactions(ctx, sender, futures) })
	for future := range futures {
		for _, s := range <-future {
			if !d.clock.SleepUntil(ctx, s.item.Time) {
				return
			}
			if s.item.Kind != workload.KindInvalid {
				d.unresolvedCount.Add(1)
			}
			d.samples.add(s.item)
			if d.usesConnector(s.item) {
				d.group.Go(func() { d.connectors[s.item.Firm].submit(ctx, s) })
			} else {
				sender.queue.push(&sender.queue.first, s)
			}
		}
	}
	d.unresolvedCount.Add(-1)
}

func (d *Driver) dispatchSubmissions(ctx context.Context, sender *submitter) {
	queue := &sender.queue
	for history.Sleep(ctx, dispatchInterval) {
		select {
		case <-queue.signal:
		case <-ctx.Done():
			return
		}
		queue.mutex.Lock()
		first, retries := queue.first, queue.retries
		queue.first, queue.retries = nil, nil
		queue.mutex.Unlock()

		// Retries share a few validators, so that a long outage does not multiply the open requests.
		for chunk := range slices.Chunk(retries, maxRequestCount/4) {
			choice := rand.IntN(len(d.validators))
			for _, s := range chunk {
				if s.validator == d.validators[choice] {
					s.validator = d.validators[(choice+1)%len(d.validators)]
				} else {
					s.validator = d.validators[choice]
				}
			}
		}
		byValidator, byCall := make(map[int][]*submission), make(map[libraryCall][]*submission)
		for _, s := range append(first, retries...) {
			if call := (libraryCall{s.item.Firm, s.item.Kind}); s.transaction != nil {
				byCall[call] = append(byCall[call], s)
			} else {
				byValidator[s.validator] = append(byValidator[s.validator], s)
			}
		}
		for call, submissions := range byCall {
			d.group.Go(func() { d.libraries[call.firm].submit(ctx, submissions) })
		}
		for _, submissions := range byValidator {
			for len(submissions) > 0 {
				request := submissions[:countRequestSubmissions(submissions)]
				submissions = submissions[len(request):]
				d.group.Go(func() { d.submit(ctx, sender, request) })
			}
		}
	}
}

// countRequestSubmissions returns the length of the prefix of submissions that one request takes.
func countRequestSubmissions(submissions []*submission) (count int) {
	for byteCount, transferCount := 0, 0; count < len(submissions) && byteCount < maxRequestBytes && transferCount < maxRequestCount; count++ {
		byteCount += len(submissions[count].encoded)
		transferCount += int(submissions[count].item.TransferCount)
	}
	return count
}

// submit makes one attempt for submissions, which all name one validator.
func (d *Driver) submit(ctx context.Context, sender *submitter, submissions []*submission) {
	validator := submissions[0].validator
	encoded, offsets := make([][]byte, len(submissions)), make([]int, len(submissions)+1)
	for index, s := range submissions {
		encoded[index], offsets[index+1] = s.encoded, offsets[index]+int(s.item.TransferCount)
	}
	answers := make([]history.Answer, offsets[len(submissions)])
	attemptContext, cancel := context.WithTimeout(ctx, d.timeout+responseAllowance)
	defer cancel()
	exchange := d.beginExchange(validator)
	err := sender.endpoints[validator].Submit(attemptContext, encoded, client.SubmitOptions{Wait: d.timeout}, func(outcome client.Outcome) {
		index, offset := outcome.TransactionIndex, outcome.TransferIndex
		if index < 0 || index >= len(submissions) || offset < 0 || offsets[index]+offset >= offsets[index+1] {
			d.recorder.RecordFailure("validator %d reported on transfer %d of transaction %d, which the request does not have", validator, offset, index)
			return
		}
		answers[offsets[index]+offset] = d.convertOutcome(exchange, &outcome)
	})
	unanswered := d.finishExchange(exchange, 0, err)
	if err == nil {
		unanswered.Status = history.StatusNoAnswer
	}
	hasWaited := unanswered.End-unanswered.Start >= history.ToMillis(d.timeout)
	retries := make(map[time.Duration][]*submission)
	for index, s := range submissions {
		status := history.StatusOK
		for offset := range int(s.item.TransferCount) {
			answer := &answers[offsets[index]+offset]
			if answer.Status == history.StatusNoAnswer {
				answer.Exchange = unanswered
			}
			if answer.Transfer = s.item.Index + uint32(offset); !isFinal(answer.Status) {
				status = answer.Status
			}
		}
		if status != history.StatusOK {
			delay := s.computeRetryDelay(status, hasWaited, d.timeout)
			retries[delay] = append(retries[delay], s)
		} else if s.item.Kind != workload.KindInvalid {
			d.finishSubmission(ctx, s)
		}
	}
	d.recordAnswers(answers...)
	for delay, list := range retries {
		time.AfterFunc(delay/2+rand.N(delay/2+1), func() { sender.queue.push(&sender.queue.retries, list...) })
	}
}

func (d *Driver) finishSubmission(ctx context.Context, s *submission) {
	d.unresolvedCount.Add(-1)
	if d.options.QueriesEachTransfer {
		d.group.Go(func() {
			for offset := range int(s.item.TransferCount) {
				d.readTransfer(ctx, d.drawValidator(), s.item, offset, 0)
			}
		})
	}
}

func (d *Driver) convertOutcome(exchange history.Exchange, outcome *client.Outcome) history.Answer {
	answer := history.Answer{Exchange: d.finishExchange(exchange, max(outcome.Height, outcome.Position.Height), nil)}
	switch {
	case outcome.HasPosition():
		answer.Height, answer.Index, answer.Result = uint32(outcome.Position.Height), outcome.Position.Index, outcome.Result
	case outcome.Status == client.StatusExpired:
		answer.Status = history.StatusExpired
	case outcome.Status == client.StatusPending:
		answer.Status = history.StatusPending
	default:
		answer.Status = classifyCode(outcome.Code)
	}
	return answer
}

// computeRetryDelay backs off from repeated refusals, so that retries cannot exhaust the lab's own CPU.
func (s *submission) computeRetryDelay(status history.Status, hasWaited bool, timeout time.Duration) time.Duration {
	switch {
	case status == history.StatusOverloaded:
		if s.overloadCount++; s.overloadCount > 1 {
			return min(2*timeout, 250*time.Millisecond<<min(s.overloadCount-1, 10))
		}
	case hasWaited:
		s.failureCount, s.overloadCount = 0, 0
	default:
		if s.failureCount++; s.failureCount > immediateRetries {
			return min(time.Second, 50*time.Millisecond<<min(s.failureCount-immediateRetries, 10))
		}
	}
	return 0
}
