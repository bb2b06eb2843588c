package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxClosedAccountsPerOperation is within the work limit of every firm.
const maxClosedAccountsPerOperation = 50

// accountRangeFlags name consecutive accounts of a firm.
type accountRangeFlags struct {
	first uint64
	count uint32
}

func (f *accountRangeFlags) addFlags(command *cobra.Command) {
	command.Flags().Uint64Var(&f.first, "first", 0, "`number` of the first account inside the firm")
	command.Flags().Uint32Var(&f.count, "count", 1, "number of accounts")
	cli.RequireFlags(command, "first")
}

func (f *accountRangeFlags) getFirstAccount(firm uint16) (protocol.AccountID, error) {
	if f.count == 0 {
		return 0, errors.New("--count is 0, expected at least 1")
	}
	if maxFirst := protocol.MaxAccountNumber + 1 - uint64(f.count); f.first > maxFirst {
		return 0, fmt.Errorf("--first is %d, expected at most %d", f.first, maxFirst)
	}
	return protocol.NewAccountID(protocol.FirmID(firm), f.first), nil
}

// currencyFlags hold the currency of new accounts. The ledger accepts any three letters, so that a new
// currency needs no protocol version.
type currencyFlags struct{ allowsUnlisted bool }

func (f *currencyFlags) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.allowsUnlisted, "unlisted-currency", false, "accept a currency code that this release's ISO 4217 list lacks")
}

func (f *currencyFlags) checkCurrency(currency protocol.Currency) error {
	if _, isListed := money.GetExponent(currency); !isListed && !f.allowsUnlisted {
		return fmt.Errorf("currency %s is not in the ISO 4217 list of currencies with minor units; if the code is intended, pass --unlisted-currency", currency)
	}
	return nil
}

func newOpenAccountsCommand() *cobra.Command {
	var accounts accountRangeFlags
	var currencies currencyFlags
	var currency protocol.Currency
	command := newAdministrationCommand(&cobra.Command{
		Use:     "open-accounts",
		Short:   "Open consecutive accounts, with no balance and no credit",
		Example: "  # Opens F1-500 to F1-509.\n  dovetail firm open-accounts --devnet devnet --firm 1 --first 500 --count 10 --currency EUR",
	}, func(flags *operationFlags) ([]protocol.Action, error) {
		first, err := accounts.getFirstAccount(flags.firm)
		action := protocol.Action{Type: protocol.ActionOpenAccounts, Account: first, Count: accounts.count, Currency: currency}
		return []protocol.Action{action}, cli.MarkNoEffect(cmp.Or(err, currencies.checkCurrency(currency)))
	})
	accounts.addFlags(command)
	currencies.addFlags(command)
	addTextFlag(command, "currency", &currency, "ISO 4217 currency `code`")
	cli.RequireFlags(command, "currency")
	return command
}

func newCloseAccountsCommand() *cobra.Command {
	var flags operationFlags
	var accounts accountRangeFlags
	command := &cobra.Command{
		Use:   "close-accounts",
		Short: "Close consecutive accounts that have no balance",
		Long: fmt.Sprintf(`Close consecutive accounts, each with a balance of 0. A closed account keeps its statements, and its
number is never used again. Each operation closes up to %d accounts and takes one round. After a failure,
run the same command again: closing a closed account changes nothing.`, maxClosedAccountsPerOperation),
		Example: "  # Closes F1-500 to F1-509.\n  dovetail firm close-accounts --devnet devnet --firm 1 --first 500 --count 10",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			first, err := accounts.getFirstAccount(flags.firm)
			if err != nil {
				return cli.MarkNoEffect(err)
			}
			rules, err := queryRules(command, &flags.connection)
			if err != nil {
				return err
			}
			if rules.LastActionType < protocol.ActionCloseAccounts {
				return errors.New("the network's protocol version cannot close accounts; governance must activate version 2")
			}
			for index, remaining := uint32(0), accounts.count; remaining > 0; index++ {
				count := min(remaining, maxClosedAccountsPerOperation)
				payload := codec.Encode(&protocol.Administration{Actions: []protocol.Action{{Type: protocol.ActionCloseAccounts, Account: first, Count: count}}})
				if err := flags.sendNumberedOperation(command, index, protocol.OperationAdministration, payload); err != nil {
					return fmt.Errorf("close %s to %s: %w", first, first+protocol.AccountID(count-1), err)
				}
				first, remaining = first+protocol.AccountID(count), remaining-count
			}
			return nil
		},
	}
	flags.addFlags(command)
	accounts.addFlags(command)
	return command
}
