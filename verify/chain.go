package verify

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Record is the public data of one block.
type Record struct {
	protocol.CertifiedHeader
	// Snapshot is that of the block's epoch. It is required if it differs from the parent's.
	Snapshot *protocol.Snapshot `json:"snapshot,omitempty"`
}

// BlockError is a verification failure at one height.
type BlockError struct {
	Height uint64
	Err    error
}

func (e *BlockError) Error() string { return fmt.Sprintf("height %d: %v", e.Height, e.Err) }

func (e *BlockError) Unwrap() error { return e.Err }

// Chain is the verified head of a ledger. A copy of a Chain advances independently.
type Chain struct {
	parameters protocol.Parameters
	head       protocol.Header
	set        *ValidatorSet // of the head's epoch
	history    SnapshotHistory
	// frontier covers the blocks before the head. It is zero after resuming from a file of an earlier release.
	frontier protocol.HistoryFrontier
	genesis  *Chain // the chain at height 0
}

// NewChain returns a chain at height 0. It trusts genesis, whose State it does not need.
func NewChain(genesis *protocol.Genesis) (*Chain, error) {
	if err := genesis.Parameters.Validate(); err != nil {
		return nil, ErrInvalidGenesis.wrap("%w", err)
	}
	set, err := NewValidatorSet(genesis.Hash(), &genesis.Snapshot, nil)
	if err != nil {
		return nil, err
	}
	chain := &Chain{parameters: genesis.Parameters, head: genesis.BuildHeader(), set: set, history: SnapshotHistory{FirstHeight: 1}}
	chain.genesis = chain
	return new(*chain), nil
}

// Network returns the genesis hash.
func (c *Chain) Network() protocol.Network { return c.set.network }

// Parameters returns the parameters of genesis.
func (c *Chain) Parameters() *protocol.Parameters { return &c.parameters }

// Head returns the last verified header.
func (c *Chain) Head() protocol.Header { return c.head }

// Height returns the height of the head.
func (c *Chain) Height() uint64 { return c.head.Height }

// HeadHash returns the block hash of the head.
func (c *Chain) HeadHash() protocol.Hash { return c.head.Hash(c.Network()) }

// Validators returns the validator set of the head's epoch.
func (c *Chain) Validators() *ValidatorSet { return c.set }

// Append verifies records, which must follow the head consecutively, on all cores. On a failure it
// returns a *BlockError for the lowest invalid height, and the head is the block before that height.
func (c *Chain) Append(records ...Record) error {
	// Headers depend on their parents, but are cheap. Certificates are independent once they are checked.
	states := make([]Chain, 0, len(records))
	var headerErr error
	for state := *c; len(states) < len(records); states = append(states, state) {
		if headerErr = state.appendHeader(&records[len(states)]); headerErr != nil {
			break
		}
	}
	failedIndex, err := verifyCertificates(states, records)
	if err == nil {
		err = headerErr
	}
	if failedIndex > 0 {
		*c = states[failedIndex-1]
	}
	if err != nil {
		return &BlockError{Height: c.head.Height + 1, Err: err}
	}
	return nil
}

// maxBatchedCertificates bounds the memory of one worker's batch to a few megabytes.
const maxBatchedCertificates = 200

// verifyCertificates verifies records[i] with the validator set of states[i]. Like findFirstFailure, it
// returns the lowest index that failed, or len(states).
func verifyCertificates(states []Chain, records []Record) (int, error) {
	verifyAt := func(index int, deferred *deferredSignatures) error {
		state, record := &states[index], &records[index]
		return verifyCertificate(&state.parameters, state.set, &record.Header, &record.Certificate, deferred)
	}
	batchLength := min(len(states)/runtime.GOMAXPROCS(0)+1, maxBatchedCertificates)
	failedBatch, _ := findFirstFailure((len(states)+batchLength-1)/batchLength, func(batch int) error {
		var deferred deferredSignatures
		for index := batch * batchLength; index < min((batch+1)*batchLength, len(states)); index++ {
			if err := verifyAt(index, &deferred); err != nil {
				return err
			}
		}
		if !deferred.areValid() {
			return errors.New("batch has an invalid signature")
		}
		return nil
	})
	// A batch does not show which certificate is the first invalid one.
	start := min(failedBatch*batchLength, len(states))
	offset, err := findFirstFailure(len(states)-start, func(offset int) error { return verifyAt(start+offset, nil) })
	return start + offset, err
}

func (c *Chain) appendHeader(record *Record) error {
	// A missing block is reported as such, even if the snapshot went missing with it.
	if err := checkHeight(&record.Header, c.head.Height+1); err != nil {
		return err
	}
	snapshotHash := c.head.SnapshotHash
	if isFirstHeight(&c.parameters, record.Header.Height) {
		snapshotHash = c.head.NextSnapshotHash
	}
	set, err := selectValidatorSet(c.set, snapshotHash, record.Snapshot)
	if err != nil {
		return err
	}
	if err := CheckHeader(&c.parameters, c.set, set, &c.head, &record.Header); err != nil {
		return err
	}
	if c.frontier.BlockCount+1 == c.head.Height {
		c.frontier = c.frontier.AddBlock(c.Network(), record.Header.Parent)
	}
	if err := checkHistoryRoot(c.Network(), c.frontier, &record.Header); err != nil {
		return err
	}
	c.history = c.history.addHeader(&c.head, &record.Header)
	c.head, c.set = record.Header, set
	return nil
}

// checkHistoryRoot checks nothing unless frontier covers the blocks before header.
func checkHistoryRoot(network protocol.Network, frontier protocol.HistoryFrontier, header *protocol.Header) error {
	if !header.Version.Rules().CommitsHistory || frontier.BlockCount+1 != header.Height {
		return nil
	}
	if root := frontier.ComputeRoot(network); header.HistoryRoot != root {
		return ErrWrongHistoryRoot.wrap("history_root is %s, expected %s", header.HistoryRoot, root)
	}
	return nil
}

// selectValidatorSet returns the set with the certified hash: that of the untrusted snapshot or, if that
// is nil, current.
func selectValidatorSet(current *ValidatorSet, hash protocol.Hash, snapshot *protocol.Snapshot) (*ValidatorSet, error) {
	if snapshot == nil {
		if current.hash != hash {
			return nil, ErrWrongSnapshot.wrap("snapshot %s is missing", hash)
		}
		return current, nil
	}
	if actual := snapshot.Hash(current.network); actual != hash {
		return nil, ErrWrongSnapshot.wrap("supplied snapshot has hash %s, expected %s", actual, hash)
	}
	return NewValidatorSet(current.network, snapshot, current)
}

// findFirstFailure runs check for the indexes below count on all cores. It returns the lowest index
// that failed with its error, or count and nil.
func findFirstFailure(count int, check func(index int) error) (int, error) {
	failures := make([]error, count)
	workerCount := min(runtime.GOMAXPROCS(0), count)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < count; index += workerCount {
				if failures[index] = check(index); failures[index] != nil {
					return
				}
			}
		})
	}
	workers.Wait()
	for index, err := range failures {
		if err != nil {
			return index, err
		}
	}
	return count, nil
}

// Checkpoint is a trusted head: the state of a Chain. Like the genesis file it is trusted, so keep it where
// only the verifier can write.
type Checkpoint struct {
	FormatVersion uint8            `json:"format_version"`
	Network       protocol.Network `json:"genesis_hash"`
	// BlockHash detects accidental damage to Header.
	BlockHash protocol.Hash      `json:"block_hash"`
	Header    protocol.Header    `json:"header"`
	Snapshot  *protocol.Snapshot `json:"snapshot"`
	// History is zero in a file of release 0.1.
	History SnapshotHistory `json:"snapshot_history,omitzero"`
	// Frontier covers the blocks before Header. It is zero in a file of a release without protocol version 3.
	Frontier protocol.HistoryFrontier `json:"history_frontier,omitzero"`
}

// BuildCheckpoint returns the state from which Resume continues.
func (c *Chain) BuildCheckpoint() *Checkpoint {
	return &Checkpoint{FormatVersion: protocol.FormatVersion, Network: c.Network(), BlockHash: c.HeadHash(), Header: c.head, Snapshot: c.set.snapshot, History: c.history, Frontier: c.frontier}
}

// Resume moves the head to trusted.
func (c *Chain) Resume(trusted *Checkpoint) error {
	if err := c.CheckFormat("checkpoint", int(trusted.FormatVersion), trusted.Network); err != nil {
		return err
	}
	if err := checkHeaderFormat(&trusted.Header); err != nil {
		return err
	}
	if hash := trusted.Header.Hash(c.Network()); hash != trusted.BlockHash {
		return ErrMalformed.wrap("checkpoint header has hash %s, but block_hash is %s", hash, trusted.BlockHash)
	}
	if trusted.Header.Height == 0 && trusted.Header != c.head {
		return ErrMalformed.wrap("checkpoint header at height 0 is not that of genesis")
	}
	if frontier := trusted.Frontier; !frontier.IsValid() || frontier.BlockCount != 0 && frontier.BlockCount+1 != trusted.Header.Height {
		return ErrMalformed.wrap("history_frontier has %d peaks for %d blocks, and the header has height %d", len(frontier.Peaks), frontier.BlockCount, trusted.Header.Height)
	}
	if err := checkHistoryRoot(c.Network(), trusted.Frontier, &trusted.Header); err != nil {
		return err
	}
	set, err := selectValidatorSet(c.set, trusted.Header.SnapshotHash, trusted.Snapshot)
	if err != nil {
		return err
	}
	c.head, c.set, c.history, c.frontier = trusted.Header, set, trusted.History, trusted.Frontier
	if c.history.FirstHeight == 0 {
		c.history = SnapshotHistory{FirstHeight: c.parameters.GetFirstHeight(c.parameters.GetEpoch(c.head.Height))}
	}
	return nil
}

// CheckFormat checks the format version and the genesis hash that a file of the named format declares.
func (c *Chain) CheckFormat(format string, version int, network protocol.Network) error {
	if version != protocol.FormatVersion {
		return ErrMalformed.wrap("%w", &codec.VersionError{Format: format, Actual: uint8(min(max(version, 0), 255)), Expected: protocol.FormatVersion})
	}
	return c.checkNetwork(format, network)
}

func (c *Chain) checkNetwork(format string, network protocol.Network) error {
	if network != c.Network() {
		return ErrWrongNetwork.wrap("%s has genesis hash %s, expected %s", format, network, c.Network())
	}
	return nil
}
