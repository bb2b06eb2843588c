package ledgertest

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// CommitTransactions commits one block, and returns the results of the entries that took a position.
func (b *Builder) CommitTransactions(transactions ...*protocol.Transaction) (results []protocol.Result) {
	b.T.Helper()
	for _, outcome := range b.chain.CommitBlock(b.BuildBatch(transactions...)) {
		results = append(results, outcome.Result)
	}
	return results
}

func (b *Builder) RequireResult(expected protocol.Result, transaction *protocol.Transaction) {
	b.T.Helper()
	if results := b.CommitTransactions(transaction); len(results) != 1 || results[0] != expected {
		b.T.Fatalf("results are %v, expected %v", results, expected)
	}
}

func (b *Builder) RequireNoPosition(transaction *protocol.Transaction) {
	b.T.Helper()
	if results := b.CommitTransactions(transaction); len(results) != 0 {
		b.T.Fatalf("results are %v, expected no position", results)
	}
}

func (b *Builder) RequireBalance(id protocol.AccountID, expected protocol.Amount) {
	b.T.Helper()
	if balance := b.chain.GetBalance(id); balance != expected {
		b.T.Fatalf("account %s has balance %d, expected %d", id, balance, expected)
	}
}

func (b *Builder) CommitUntil(height uint64) {
	b.T.Helper()
	for b.chain.Head().Header.Height < height {
		b.chain.CommitBlock()
	}
}

func (b *Builder) RequireResults(expected []protocol.Result, transactions ...*protocol.Transaction) {
	b.T.Helper()
	if results := b.CommitTransactions(transactions...); !slices.Equal(results, expected) {
		b.T.Fatalf("results are %v, expected %v", results, expected)
	}
}
