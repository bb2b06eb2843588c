// Command first-release-client pays 7 minor units from F1-5 to F0-5, and prints the payer's closing balance.
// scripts/build-first-release compiles it against the Go client of release 0.1.
//
// Usage: first-release-client URL PAYMENT_KEY_FILE
package main

import (
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log"
	"os"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, config := context.Background(), client.Config{URLs: os.Args[1:2], Firm: 1}
	keyBlock, _ := pem.Decode(requireValue(os.ReadFile(os.Args[2])))
	config.Signer = requireValue(x509.ParsePKCS8PrivateKey(keyBlock.Bytes)).(crypto.Signer)
	config.Network = requireValue(requireValue(client.New(config)).GetGenesis(ctx)).Hash()
	ledger := requireValue(client.New(config))
	transfer := protocol.Transfer{
		ID: client.NewTransferID(), Debit: protocol.NewAccountID(1, 5), Credit: protocol.NewAccountID(0, 5), Currency: protocol.Currency{'U', 'S', 'D'}, Amount: 7,
	}
	outcome := requireValue(ledger.Send(ctx, transfer))
	requireValue(ledger.GetStatus(ctx))
	requireValue(ledger.GetRegistry(ctx))
	requireValue(ledger.GetFeed(ctx, client.FeedQuery{Firm: 1}))
	record := requireValue(ledger.GetTransfer(ctx, outcome.Key()))
	statement := requireValue(ledger.GetStatement(ctx, client.StatementQuery{Account: transfer.Debit}))
	fmt.Println(record.Status, statement.ClosingBalance)
}
