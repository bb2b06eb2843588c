package audit_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/audit"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/verify"
)

var getSample = sync.OnceValue(chaintest.NewSampleLedger)

func requireFailure(t *testing.T, err error, cause verify.Cause, height uint64, source string) {
	t.Helper()
	blockErr, hasHeight := errors.AsType[*verify.BlockError](err)
	if !hasHeight || blockErr.Height != height || verify.GetCause(err) != cause || !strings.Contains(err.Error(), source) {
		t.Fatalf("error is %v, expected %s at height %d from %s", err, cause, height, source)
	}
}

// newAuditor returns an auditor that has verified the sample up to height.
func newAuditor(t testing.TB, height int) *audit.Auditor {
	chain, err := verify.NewChain(getSample().GetPublicGenesis())
	require.NoError(t, err)
	require.NoError(t, chain.Append(getSample().Records[:height]...))
	return &audit.Auditor{Chain: chain}
}

func startNode(t *testing.T, ledger *chaintest.Ledger, alterStatus func(*client.Status)) *audit.Node {
	server := ledger.StartServer(alterStatus)
	t.Cleanup(server.Close)
	nodeClient, err := client.New(client.Config{URLs: []string{server.URL}, ReadAttempts: 3})
	require.NoError(t, err)
	t.Cleanup(nodeClient.Close)
	return &audit.Node{URL: server.URL, Client: nodeClient}
}

func TestNodesAtDifferentHeightsAgreeAcrossPages(t *testing.T) {
	long := getSample().Fork(14).Extend(200, 2000)
	var nodes []*audit.Node
	for _, height := range []uint64{0, 9, 214, 200, 201} {
		nodes = append(nodes, startNode(t, long.Fork(height), nil))
	}
	auditor := newAuditor(t, 0)
	var reported []verify.Record
	auditor.OnVerified = func(records []verify.Record, _ uint64) error {
		reported = append(reported, records...)
		return nil
	}
	require.NoError(t, auditor.VerifyNodes(t.Context(), nodes))
	offline := newAuditor(t, 0)
	require.NoError(t, offline.VerifyExport(t.Context(), "export", bytes.NewReader(encodeExport(t, reported))))
	if auditor.Chain.Head() != long.GetHead() || offline.Chain.Head() != long.GetHead() {
		t.Errorf("verified %d blocks from the nodes and %d from the export, expected 214", auditor.Chain.Height(), offline.Chain.Height())
	}
}

func TestConflictIsReportedWithBothCertificates(t *testing.T) {
	for _, forkHeight := range []uint64{0, 6, 8} {
		nodes := []*audit.Node{startNode(t, getSample(), nil), startNode(t, getSample().Fork(forkHeight).Extend(2, 1234), nil)}
		err := newAuditor(t, 0).VerifyNodes(t.Context(), nodes)
		requireFailure(t, err, verify.ErrConflict, forkHeight+1, nodes[1].URL)
		conflict, _ := errors.AsType[*audit.Conflict](err)
		if first, second := conflict.Blocks[0].Block, conflict.Blocks[1].Block; first.Header == second.Header {
			t.Error("conflict holds the same block twice")
		}
	}
}

func TestHistoryThatChangedSinceEarlierRunIsConflict(t *testing.T) {
	fork := getSample().Fork(2).Extend(6, 1234)
	node := startNode(t, fork, nil)
	requireFailure(t, newAuditor(t, 6).VerifyNodes(t.Context(), []*audit.Node{node}), verify.ErrConflict, 6, node.URL)
	requireFailure(t, newAuditor(t, 6).VerifyExport(t.Context(), "export", bytes.NewReader(encodeExport(t, fork.Records))), verify.ErrConflict, 6, "export")
}

func TestUncertifiedBlockBlamesItsNodeAndIsNoConflict(t *testing.T) {
	altered := getSample().Fork(14)
	altered.Records[4].Header.EntryCount++
	honest, faulty := startNode(t, getSample(), nil), startNode(t, altered, nil)
	for _, nodes := range [][]*audit.Node{{honest, faulty}, {faulty, honest}, {faulty}} {
		for _, startHeight := range []int{0, 5} {
			requireFailure(t, newAuditor(t, startHeight).VerifyNodes(t.Context(), nodes), verify.ErrInvalidVote, 5, faulty.URL)
		}
	}
}

func TestFalseStatusIsReported(t *testing.T) {
	node := startNode(t, getSample(), func(status *client.Status) { status.Height = 1 << 62 })
	requireFailure(t, newAuditor(t, 0).VerifyNodes(t.Context(), []*audit.Node{node}), verify.ErrWrongHeight, 15, node.URL)
	node = startNode(t, getSample(), func(status *client.Status) { status.BlockHash[0] ^= 1 })
	for _, startHeight := range []int{0, 14} {
		requireFailure(t, newAuditor(t, startHeight).VerifyNodes(t.Context(), []*audit.Node{node}), verify.ErrMalformed, 14, node.URL)
	}
	node = startNode(t, getSample(), func(status *client.Status) { status.Network[0] ^= 1 })
	if err := newAuditor(t, 0).VerifyNodes(t.Context(), []*audit.Node{node}); !errors.Is(err, verify.ErrWrongNetwork) {
		t.Errorf("error is %v, expected %s", err, verify.ErrWrongNetwork)
	}
}

func encodeExport(t testing.TB, records []verify.Record) []byte {
	var buffer bytes.Buffer
	require.NoError(t, audit.WriteExportPreamble(&buffer, getSample().Network))
	require.NoError(t, audit.WriteExportRecords(&buffer, records))
	return buffer.Bytes()
}

func TestExportRejectsForgeries(t *testing.T) {
	sample := getSample()
	for _, chainCase := range chaintest.BuildChainCases(sample) {
		if chainCase.Cause != "" {
			data := encodeExport(t, slices.Concat(sample.Records[:chainCase.PrefixLength], chainCase.Records))
			requireFailure(t, newAuditor(t, 0).VerifyExport(t.Context(), chainCase.Name, bytes.NewReader(data)), chainCase.Cause, chainCase.Height, chainCase.Name)
		}
	}
}

func TestTruncatedExportNamesItsLine(t *testing.T) {
	data := encodeExport(t, getSample().Records[:3])
	requireFailure(t, newAuditor(t, 0).VerifyExport(t.Context(), "export", bytes.NewReader(data[:len(data)-10])), verify.ErrMalformed, 3, "line 4")
}

func FuzzVerifyExport(f *testing.F) {
	f.Add(encodeExport(f, getSample().Records[:2]), uint8(0))
	f.Add(encodeExport(f, getSample().Records[7:9]), uint8(8))
	var chains []verify.Chain
	for height := range 10 {
		chains = append(chains, *newAuditor(f, height).Chain)
	}
	f.Fuzz(func(t *testing.T, data []byte, startHeight uint8) {
		chain := chains[int(startHeight)%len(chains)]
		_ = (&audit.Auditor{Chain: &chain}).VerifyExport(t.Context(), "export", bytes.NewReader(data))
		if chain.Head() != getSample().Fork(chain.Height()).GetHead() {
			t.Errorf("accepted a block at height %d that is not in the ledger", chain.Height())
		}
	})
}
