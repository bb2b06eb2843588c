package e2e

import (
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

var (
	historyTransfers   = flag.Int("history-transfers", 3_000_000, "transfers in a generated history")
	historyAccounts    = flag.Int("history-accounts", 1_000_000, "accounts in a generated history")
	historyEpochs      = flag.Int("history-epochs", 900, "epochs in a generated history")
	historyEpochRounds = flag.Int("history-epoch-rounds", 4, "rounds in each epoch of a generated history")
	historyInterval    = flag.Duration("history-round-interval", protocol.DefaultRoundInterval, "round interval of a generated history")
)

const (
	historyTransactionTransfers = 20
	historyBatchTransfers       = 2000
)

// generateHistoryNetwork has two firms, each with one validator at one of addresses. Validator 0 is a stake quorum.
func generateHistoryNetwork(addresses []string, version protocol.Version) *devnet.Network {
	spec := devnet.NewSpec(2)
	spec.Seed, spec.ProtocolVersion, spec.Parameters.EpochRounds = 1, version, uint32(*historyEpochRounds)
	spec.Parameters.RoundIntervalMillis = uint32(historyInterval.Milliseconds())
	for index, stake := range []uint64{9000, 1000} {
		spec.Validators[index].Stake, spec.Validators[index].Address = stake, addresses[index]
		spec.Accounts[index].Count = uint32(*historyAccounts / 2)
	}
	return require.Value(devnet.Generate(spec))
}

// newRandomTransfer has a random ID, and uniformly chosen accounts.
func newRandomTransfer(source *rand.ChaCha8, payer protocol.FirmID) protocol.Transfer {
	accountCount := uint64(*historyAccounts / 2)
	transfer := protocol.Transfer{
		Debit: protocol.NewAccountID(payer, source.Uint64()%accountCount), Credit: protocol.NewAccountID(1-payer, source.Uint64()%accountCount),
		Currency: devnet.Currency, Amount: 1,
	}
	_, _ = source.Read(transfer.ID[:])
	return transfer
}

// generateBatch signs its transactions, because a validator that gets a block through consensus verifies them. firstIndex counts the
// earlier transfers. The accounts follow a permutation, so that -history-accounts/2 transfers change every account.
func generateBatch(secrets *devnet.Network, network protocol.Network, firstIndex, transferCount int) *protocol.Batch {
	source := rand.NewChaCha8(protocol.Network{}.Digest("seed", []byte(strconv.Itoa(firstIndex))))
	var encoded [][]byte
	for ; transferCount > 0; transferCount -= historyTransactionTransfers {
		firm := protocol.FirmID(len(encoded) % 2)
		transaction := protocol.Transaction{Firm: firm, Expiry: math.MaxInt64}
		for range min(transferCount, historyTransactionTransfers) {
			const primeStride = 2654435761
			transfer, number := newRandomTransfer(source, firm), uint64(firstIndex)*primeStride%uint64(*historyAccounts/2)
			transfer.Debit, transfer.Credit = protocol.NewAccountID(firm, number), protocol.NewAccountID(1-firm, number)
			transaction.Transfers = append(transaction.Transfers, transfer)
			firstIndex++
		}
		if err := transaction.Sign(network, secrets.Firms[firm].Payment); err != nil {
			panic(err)
		}
		encoded = append(encoded, transaction.Encoded)
	}
	return require.Value(protocol.ParseBatch(network, protocol.EncodeBatch(encoded)))
}

// certifyBlock completes the header of execution, with validator 0 as its proposer and only signer.
func certifyBlock(secrets *devnet.Network, network protocol.Network, parent *protocol.Header, execution *execution.Execution) *protocol.CertifiedBlock {
	parameters, signer, validators := &secrets.Genesis.Parameters, secrets.Validators[0], secrets.Genesis.Snapshot.Validators
	block := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{SeedSignature: parent.SeedSignature}, Manifest: execution.Manifest}}
	header := &block.Header
	execution.FillHeader(header)
	if epoch := parameters.GetEpoch(header.Height); header.Height == parameters.GetFirstHeight(epoch) {
		var shares []bls.SignatureShare
		for _, share := range secrets.Firms[0].Shares[:secrets.Genesis.Snapshot.Beacon.Threshold()] {
			shares = append(shares, bls.SignatureShare{Index: share.Index, Signature: share.Secret.Sign(network.DigestSeedMessage(epoch, parent.SeedAccumulator))})
		}
		header.SeedSignature = require.Value(bls.Recover(shares))
	}
	draw := sortition.Draw{RoundSeed: network.DeriveRoundSeed(header.SeedSignature, header.Height), Role: sortition.RoleProposer}
	header.ProposerProof, _ = sortition.Prove(network, signer.VRF, 0, draw)
	if err := verify.FillHeader(network, parameters, parent, header); err != nil {
		panic(err)
	}
	hash, committee := header.Hash(network), &block.Certificate.Committee
	for ; committee.Votes == nil; draw.Step++ {
		draw.Role = sortition.GetCommitteeRole(header.Version.Rules(), 0, draw.Step)
		proof, result := sortition.Prove(network, signer.VRF, 0, draw)
		if sortition.CountSeats(result, validators[0].Stake, validators[0].Stake+validators[1].Stake, draw.Role.GetExpectedSeats(parameters)) >= draw.Role.GetThreshold(parameters) {
			vote := signature.Sign(signer.Signing, network.DigestCommitteeVote(header.Height, 0, draw.Step, header.Parent, hash))
			committee.Step, committee.Votes = draw.Step, []protocol.CommitteeSignature{{Proof: proof, Signature: vote}}
		}
	}
	block.Certificate.Commit.Signers.Add(0)
	block.Certificate.Commit.Signature = signer.BLS.Sign(network.DigestCommit(header.Height, 0, hash))
	return block
}

// generateHistory writes the data directory of validator 0, with certified blocks up to the present.
func generateHistory(t testing.TB, secrets *devnet.Network, path string, blockCount, transferCount int) {
	require.NoError(t, ledger.Init(vfs.OS{}, path, secrets.Genesis))
	store := require.Value(ledger.Open(vfs.OS{}, path, secrets.Genesis, nil))
	defer store.Close()
	interval := protocol.Time(secrets.Genesis.Parameters.RoundIntervalMillis)
	timestamp := protocol.Time(time.Now().UnixMilli()) - protocol.Time(blockCount)*interval
	manifests := make(chan protocol.Manifest, 4)
	go func() {
		defer close(manifests)
		for index := range blockCount {
			start, end := index*transferCount/blockCount, (index+1)*transferCount/blockCount
			manifest := make(protocol.Manifest, (end-start+historyBatchTransfers-1)/historyBatchTransfers)
			if errors.Join(parallel.CollectErrors(len(manifest), func(batchIndex int) error {
				first := start + batchIndex*historyBatchTransfers
				batch := generateBatch(secrets, store.Network(), first, min(end-first, historyBatchTransfers))
				manifest[batchIndex] = batch.Hash
				return store.AddBatch(batch)
			})...) != nil {
				return
			}
			manifests <- manifest
		}
	}()
	for manifest := range manifests {
		timestamp += interval
		execution := require.Value(store.Execute(nil, timestamp, 0, manifest))
		require.NoError(t, store.Commit(certifyBlock(secrets, store.Network(), &store.Head().Header, execution), execution))
	}
	require.NoError(t, store.Err())
}
