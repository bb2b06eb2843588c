package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// laggingSource is a validator or an export that ends below the head, so that the chain has passed its last block.
type laggingSource struct {
	name string
	last protocol.CertifiedHeader
}

// ancestry finds the hashes that the verified ledger has at the last heights of lagging sources. A header that leads to a verified
// one by its children's parent hashes is verified too.
type ancestry struct {
	network protocol.Network
	// verified has the known hashes by height. requested has the heights to add to it.
	verified  map[uint64]protocol.Hash
	requested map[uint64]bool
	// linked has the requested hashes among the consecutive headers that end with lastHash.
	linked   map[uint64]protocol.Hash
	lastHash protocol.Hash
}

func (a *Auditor) getAncestry() *ancestry {
	if a.ancestry == nil {
		a.ancestry = &ancestry{
			network: a.Chain.Network(), verified: make(map[uint64]protocol.Hash), requested: make(map[uint64]bool), linked: make(map[uint64]protocol.Hash),
		}
	}
	return a.ancestry
}

// recordHead keeps the hashes of the head and its parent, before the chain advances.
func (a *Auditor) recordHead() {
	if height := a.Chain.Height(); height > 0 {
		verified := a.getAncestry().verified
		verified[height], verified[height-1] = a.Chain.HeadHash(), a.Chain.Head().Parent
	}
}

func (a *Auditor) addLaggingSource(name string, last *protocol.CertifiedHeader) {
	a.lagging, a.getAncestry().requested[last.Header.Height] = append(a.lagging, laggingSource{name, *last}), true
}

func (n *ancestry) addHeader(header *protocol.Header) {
	if header.Parent != n.lastHash {
		clear(n.linked)
	}
	n.lastHash = header.Hash(n.network)
	if n.requested[header.Height-1] {
		n.linked[header.Height-1] = header.Parent
	}
	if n.verified[header.Height] == n.lastHash {
		maps.Copy(n.verified, n.linked)
	}
}

// listUnlinkedHeights returns the last heights of the lagging sources that cannot be compared yet.
func (a *Auditor) listUnlinkedHeights() (heights []uint64) {
	for index := range a.lagging {
		height := a.lagging[index].last.Header.Height
		if _, isKnown := a.ancestry.verified[height]; !isKnown {
			heights = append(heights, height)
		}
	}
	return heights
}

// linkThroughNode reads the headers that node has from the lowest lagging source up to headHeight, whose hash is verified.
func (a *Auditor) linkThroughNode(ctx context.Context, node *Node, headHeight uint64) error {
	heights := a.listUnlinkedHeights()
	if len(heights) == 0 || node.Height < headHeight {
		return nil
	}
	for from := slices.Min(heights) + 1; from <= headHeight; from += pageLength {
		if err := node.readPage(ctx, from, min(from+pageLength-1, headHeight)); err != nil {
			return err
		}
		for index := range node.page {
			a.ancestry.addHeader(&node.page[index].Header)
		}
	}
	return nil
}

// CompareLaggingExports follows VerifyExport of each of paths, and compares those that ended below the head. If necessary, it
// reads the files again with open, last to first.
func (a *Auditor) CompareLaggingExports(ctx context.Context, paths []string, open func(path string) (io.ReadCloser, error)) error {
	for index := len(paths) - 1; index >= 0 && len(a.listUnlinkedHeights()) > 0; index-- {
		input, err := open(paths[index])
		if err != nil {
			return err
		}
		lines := newLineScanner(input)
		for lines.Scan() && ctx.Err() == nil {
			// A line that is no record, such as the preamble, only ends the consecutive headers.
			var record verify.Record
			if strictjson.UnmarshalBounded(lines.Bytes(), &record) == nil {
				a.ancestry.addHeader(&record.Header)
			}
		}
		if err := errors.Join(lines.Err(), ctx.Err(), input.Close()); err != nil {
			return fmt.Errorf("%s: %w", paths[index], err)
		}
	}
	return a.compareLaggingSources()
}

// compareLaggingSources fails unless each lagging source is shown to end with a block of the verified ledger.
func (a *Auditor) compareLaggingSources() (incompleteErr error) {
	for index := range a.lagging {
		source := &a.lagging[index]
		header := &source.last.Header
		switch expected, isKnown := a.ancestry.verified[header.Height]; {
		case !isKnown:
			incompleteErr = errors.Join(incompleteErr, fmt.Errorf("%s was not compared: it ends at height %d, and no source has the blocks from there to the verified head; add one that does", source.name, header.Height))
		case expected == header.Hash(a.Chain.Network()):
		case header.SnapshotHash != a.Chain.Validators().Hash():
			incompleteErr = errors.Join(incompleteErr, fmt.Errorf("%s has another block at height %d than the verified ledger, whose validators have changed since; "+
				"to tell a fork from invalid data, verify it first and from genesis, with the other sources", source.name, header.Height))
		default:
			return a.reportConflict(source.name, &source.last, expected)
		}
	}
	return incompleteErr
}
