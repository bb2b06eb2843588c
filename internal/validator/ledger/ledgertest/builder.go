// Package ledgertest builds the networks and transactions of the tests of the ledger and its execution rules.
package ledgertest

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// BuildBulkPayment returns count transfers of firm without references.
func (b *Builder) BuildBulkPayment(firm protocol.FirmID, count int) *protocol.Transaction {
	transfers := make([]protocol.Transfer, count)
	for index := range transfers {
		transfers[index] = b.NewTransfer(NewAccount(firm, 0), NewAccount(firm, 1), 1)
	}
	return b.BuildPayment(transfers...)
}

// Chain is a ledger under test, with or without storage.
type Chain interface {
	Head() *execution.Head
	// CommitBlock executes and commits a child of the head.
	CommitBlock(batches ...*protocol.Batch) []execution.Outcome
	GetBalance(account protocol.AccountID) protocol.Amount
}

// Builder builds transactions with the secrets of a network, and checks their results on a Chain.
type Builder struct {
	T           testing.TB
	Secrets     *devnet.Network
	NetworkHash protocol.Network
	Random      *rand.Rand
	Source      *rand.ChaCha8
	chain       Chain
}

// NewBuilder seeds its random values with the height of chain's head.
func NewBuilder(t testing.TB, secrets *devnet.Network, chain Chain) Builder {
	b := Builder{T: t, Secrets: secrets, NetworkHash: secrets.Genesis.Hash(), chain: chain}
	b.SetSeed(chain.Head().Header.Height)
	return b
}

func (b *Builder) SetSeed(seed uint64) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	b.Source = rand.NewChaCha8(key)
	b.Random = rand.New(b.Source)
}

func (b *Builder) newID() (id protocol.TransferID) {
	_, _ = b.Source.Read(id[:])
	return id
}

func (b *Builder) NewTransfer(debit, credit protocol.AccountID, amount protocol.Amount) protocol.Transfer {
	return protocol.Transfer{ID: b.newID(), Debit: debit, Credit: credit, Currency: Dollar, Amount: amount}
}

// FinishTransaction encodes the transaction with a random signature, which the ledger does not check.
func (b *Builder) FinishTransaction(transaction protocol.Transaction, key ed25519.PrivateKey) *protocol.Transaction {
	transaction.NetworkTag, transaction.PublicKey = b.NetworkHash.Tag(), keys.GetPublicKey(key)
	if transaction.Expiry == 0 {
		transaction.Expiry = math.MaxInt64
	}
	_, _ = b.Source.Read(transaction.Signature[:])
	transaction.Encoded = codec.Encode(&transaction)
	return &transaction
}

func (b *Builder) BuildPayment(transfers ...protocol.Transfer) *protocol.Transaction {
	firm := transfers[0].Debit.Firm()
	return b.FinishTransaction(protocol.Transaction{Firm: firm, Transfers: transfers}, b.Secrets.Firms[firm].Payment)
}

func (b *Builder) BuildOperation(firm protocol.FirmID, kind protocol.OperationKind, payload []byte) *protocol.Transaction {
	operation := &protocol.Operation{ID: b.newID(), Kind: kind, Payload: payload}
	return b.FinishTransaction(protocol.Transaction{Firm: firm, Operation: operation}, b.Secrets.Firms[firm].Administration)
}

func (b *Builder) BuildAdministration(firm protocol.FirmID, actions ...protocol.Action) *protocol.Transaction {
	return b.BuildOperation(firm, protocol.OperationAdministration, codec.Encode(&protocol.Administration{Actions: actions}))
}

func (b *Builder) BuildProposal(actions ...protocol.Action) protocol.Proposal {
	return protocol.Proposal{Sequence: b.chain.Head().Registry.GovernanceSequence, Expiry: math.MaxInt64, Actions: actions}
}

// ApproveProposal adds the approvals of the first firmCount firms.
func (b *Builder) ApproveProposal(proposal protocol.Proposal, firmCount int) *protocol.Governance {
	governance := &protocol.Governance{Proposal: proposal}
	for firm := range firmCount {
		key := b.Secrets.Firms[firm].Administration
		governance.Approvals = append(governance.Approvals, protocol.Approval{
			Firm: protocol.FirmID(firm), PublicKey: keys.GetPublicKey(key), Signature: signature.Sign(key, proposal.Digest(b.NetworkHash)),
		})
	}
	return governance
}

func (b *Builder) WrapGovernance(governance *protocol.Governance) *protocol.Transaction {
	return b.BuildOperation(0, protocol.OperationGovernance, codec.Encode(governance))
}

func (b *Builder) BuildGovernance(actions ...protocol.Action) *protocol.Transaction {
	return b.WrapGovernance(b.ApproveProposal(b.BuildProposal(actions...), 5))
}

func (b *Builder) BuildBatch(transactions ...*protocol.Transaction) *protocol.Batch {
	b.T.Helper()
	encoded := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		encoded[index] = transaction.Encoded
	}
	batch, err := protocol.ParseBatch(b.NetworkHash, protocol.EncodeBatch(encoded))
	require.NoError(b.T, err)
	return batch
}

// BuildRandomBatch returns count valid transfers with references of referenceBytes.
func (b *Builder) BuildRandomBatch(count, referenceBytes int) *protocol.Batch {
	var transactions []*protocol.Transaction
	for range count {
		firm := protocol.FirmID(b.Random.IntN(FirmCount))
		transfer := b.NewTransfer(NewAccount(firm, b.Random.Uint64N(DollarAccountCount)), NewAccount((firm+1)%FirmCount, b.Random.Uint64N(DollarAccountCount)), 1+protocol.Amount(b.Random.IntN(300)))
		transfer.Reference = make([]byte, referenceBytes)
		_, _ = b.Source.Read(transfer.Reference)
		transactions = append(transactions, b.BuildPayment(transfer))
	}
	return b.BuildBatch(transactions...)
}

func (b *Builder) DescribeUpgrade(version protocol.Version) string {
	return protocol.Upgrade{Version: version, Release: "v9.1.0"}.Describe(b.NetworkHash)
}

func (b *Builder) BuildDescribedProposal(description string, approvalCount int, actions ...protocol.Action) *protocol.Transaction {
	proposal := b.BuildProposal(actions...)
	proposal.Description = description
	return b.WrapGovernance(b.ApproveProposal(proposal, approvalCount))
}
