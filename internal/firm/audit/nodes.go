package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Node is one validator's API. Nothing that it returns is trusted.
type Node struct {
	URL string `json:"url"`
	// Height is the head that the validator reported to VerifyNodes.
	Height uint64         `json:"height"`
	Client *client.Client `json:"-"`

	headHash protocol.Hash
	page     []client.Block
	// statusErr is set if the validator answers but shows no head. It still serves single blocks, and
	// Height is the last one that it has served.
	statusErr error
	// isExhausted means that a validator that shows no head has served all its blocks.
	isExhausted bool
}

// VerifyNodes verifies the ledger up to the highest head among nodes, and checks that every node shows
// the same header at each height that it has. One certificate is verified for each distinct header.
// A node that shows no head is compared too, and its error is returned unless there is a worse one.
func (a *Auditor) VerifyNodes(ctx context.Context, nodes []*Node) error {
	if err := runOnNodes(nodes, func(node *Node) error { return a.readHead(ctx, node) }); err != nil {
		return err
	}
	nodesWithHead := slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return node.statusErr != nil })
	if len(nodesWithHead) == 0 {
		return joinStatusErrors(nodes)
	}
	highest := slices.MaxFunc(nodesWithHead, func(a, b *Node) int { return cmp.Compare(a.Height, b.Height) })
	laggingErr := a.compareLaggingNodes(ctx, nodesWithHead, highest)
	if verify.GetCause(laggingErr) != "" {
		return laggingErr
	}
	targetHeight := min(highest.Height, a.getLastHeight())
	for a.Chain.Height() < targetHeight {
		from := a.Chain.Height() + 1
		to := min(from+pageLength-1, targetHeight)
		if err := runOnNodes(nodesWithHead, func(node *Node) error { return node.readPage(ctx, from, min(to, node.Height)) }); err != nil {
			return err
		}
		for _, node := range nodes {
			if node.statusErr != nil {
				node.readDifferingBlocks(ctx, from, highest.page)
			}
		}
		agreedCount, disagreeingNode := findDisagreement(highest, nodes)
		records, err := a.buildRecords(ctx, highest, highest.page[:agreedCount])
		if err != nil {
			return err
		}
		if err := a.appendRecords(highest.URL, records, targetHeight); err != nil {
			return err
		}
		if disagreeingNode != nil {
			return a.explainDisagreement(ctx, agreedCount, highest, disagreeingNode)
		}
		for _, node := range nodesWithHead {
			if len(node.page) > 0 && node.Height <= to {
				if err := node.checkHeadHash(node.page[len(node.page)-1].Header.Hash(a.Chain.Network())); err != nil {
					return err
				}
			}
		}
	}
	return errors.Join(laggingErr, joinStatusErrors(nodes))
}

// compareLaggingNodes compares the nodes that are below the head of a resumed run, through the headers of highest.
func (a *Auditor) compareLaggingNodes(ctx context.Context, nodes []*Node, highest *Node) error {
	a.recordHead()
	for _, node := range nodes {
		if node.Height == 0 || node.Height >= a.Chain.Height() {
			continue
		}
		if err := node.readPage(ctx, node.Height, node.Height); err != nil {
			return err
		}
		last := &node.page[0].CertifiedHeader
		if last.Header.Height != node.Height {
			return newFailure(node.URL, node.Height, verify.ErrWrongHeight, "header has height %d", last.Header.Height)
		}
		a.addLaggingSource(node.URL, last)
	}
	if err := a.linkThroughNode(ctx, highest, a.Chain.Height()); err != nil {
		return err
	}
	return a.compareLaggingSources()
}

func joinStatusErrors(nodes []*Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.statusErr)
	}
	return err
}

// runOnNodes calls function for all nodes concurrently. It prefers a verification failure to an error
// that only shows a node to be unreachable.
func runOnNodes(nodes []*Node, function func(*Node) error) error {
	failures := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { failures[index] = function(node) })
	}
	calls.Wait()
	if index := slices.IndexFunc(failures, func(err error) bool { return verify.GetCause(err) != "" }); index >= 0 {
		return failures[index]
	}
	return errors.Join(failures...)
}

// readHead reads the node's status and, after a resumed run, compares its history with the chain.
func (a *Auditor) readHead(ctx context.Context, node *Node) error {
	status, err := node.Client.GetStatus(ctx)
	if err != nil {
		err = fmt.Errorf("%s: read status: %w", node.URL, err)
		if _, hasAnswered := errors.AsType[*client.Problem](err); !hasAnswered {
			return err
		}
		node.statusErr = err
		return a.compareStoredHead(ctx, node)
	}
	if err := a.Chain.CheckFormat(node.URL, protocol.FormatVersion, status.Network); err != nil {
		return err
	}
	node.Height, node.headHash = status.Height, status.BlockHash
	height := a.Chain.Height()
	if height == 0 || node.Height < height {
		return nil
	}
	if err := node.readPage(ctx, height, height); err != nil {
		return err
	}
	if err := a.compareHead(node.URL, &node.page[0].CertifiedHeader); err != nil || node.Height > height {
		return err
	}
	return node.checkHeadHash(a.Chain.HeadHash())
}

// compareStoredHead compares the chain of a resumed run with a node that shows no head.
func (a *Auditor) compareStoredHead(ctx context.Context, node *Node) error {
	if a.Chain.Height() == 0 {
		return nil
	}
	if block := node.readBlock(ctx, a.Chain.Height()); block != nil {
		return a.compareHead(node.URL, &block.CertifiedHeader)
	}
	return nil
}

// readBlock returns nil if the node does not serve the block at height.
func (n *Node) readBlock(ctx context.Context, height uint64) *client.Block {
	block, _ := n.Client.GetBlock(ctx, height)
	if block != nil {
		n.Height = max(n.Height, height)
	}
	return block
}

// readDifferingBlocks is readPage for a node that shows no head, for the heights of reference, which starts
// at from. Each block takes a request, so page stays empty if the last blocks are equal.
func (n *Node) readDifferingBlocks(ctx context.Context, from uint64, reference []client.Block) {
	if n.page = nil; n.isExhausted {
		return
	}
	lastIndex := len(reference) - 1
	if last := n.readBlock(ctx, from+uint64(lastIndex)); last != nil && last.Header == reference[lastIndex].Header {
		return
	}
	for index := range reference {
		block := n.readBlock(ctx, from+uint64(index))
		if block == nil {
			n.isExhausted = true
			return
		}
		if n.page = append(n.page, *block); block.Header != reference[index].Header {
			return
		}
	}
}

func (n *Node) checkHeadHash(verified protocol.Hash) error {
	if n.headHash != verified {
		return newFailure(n.URL, n.Height, verify.ErrMalformed, "status has block_hash %s, but the certified block has hash %s", n.headHash, verified)
	}
	return nil
}

// readPage sets page to the blocks that the node returns for the heights from to to, inclusive.
func (n *Node) readPage(ctx context.Context, from, to uint64) error {
	n.page = nil
	for next := from; next <= to; next = from + uint64(len(n.page)) {
		count := int(to - next + 1)
		blocks, err := n.Client.GetBlocks(ctx, next, count)
		if err != nil {
			return fmt.Errorf("%s: read blocks from height %d: %w", n.URL, next, err)
		}
		if len(blocks) == 0 {
			return newFailure(n.URL, next, verify.ErrWrongHeight, "block is missing, although the node reported height %d", n.Height)
		}
		n.page = append(n.page, blocks[:min(len(blocks), count)]...)
	}
	return nil
}

// findDisagreement returns the number of leading blocks of reference's page that no node contradicts,
// and a node that contradicts the next one, if any.
func findDisagreement(reference *Node, nodes []*Node) (int, *Node) {
	for index := range reference.page {
		for _, node := range nodes {
			if index < len(node.page) && node.page[index].Header != reference.page[index].Header {
				return index, node
			}
		}
	}
	return len(reference.page), nil
}

// explainDisagreement returns the failure of the node whose block at pageIndex is invalid, or a
// Conflict if both blocks are valid children of the head.
func (a *Auditor) explainDisagreement(ctx context.Context, pageIndex int, first, second *Node) error {
	conflict := new(Conflict)
	for _, node := range []*Node{first, second} {
		records, err := a.buildRecords(ctx, node, node.page[pageIndex:pageIndex+1])
		if err != nil {
			return err
		}
		branch := *a.Chain
		if err := branch.Append(records...); err != nil {
			return fmt.Errorf("%s: %w", node.URL, err)
		}
		conflict.Blocks = append(conflict.Blocks, ConflictingBlock{Source: node.URL, Hash: branch.HeadHash(), Block: &records[0].CertifiedHeader})
	}
	return &verify.BlockError{Height: a.Chain.Height() + 1, Err: conflict}
}

// buildRecords adds to blocks, which should follow the head, the snapshots that they need.
func (a *Auditor) buildRecords(ctx context.Context, node *Node, blocks []client.Block) ([]verify.Record, error) {
	parameters, parent := a.Chain.Parameters(), a.Chain.Head()
	records := make([]verify.Record, len(blocks))
	for index := range blocks {
		record, height := &records[index], a.Chain.Height()+1+uint64(index)
		record.CertifiedHeader = blocks[index].CertifiedHeader
		if epoch := parameters.GetEpoch(height); height == parameters.GetFirstHeight(epoch) && parent.NextSnapshotHash != parent.SnapshotHash {
			var err error
			if record.Snapshot, err = node.Client.GetSnapshot(ctx, epoch); err != nil {
				return nil, fmt.Errorf("%s: read the snapshot of epoch %d: %w", node.URL, epoch, err)
			}
		}
		parent = record.Header
	}
	return records, nil
}
