package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentrun"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const defaultSendTimeout = time.Minute

type sendOptions struct {
	connection       cli.Connection
	expiry           time.Duration
	isDryRun         bool
	decimalSeparator string
	encryption       encryptionFlags
	isPlaintext      bool
	// hasRelativeDeadline is set for a duration in --until, which gives each run another deadline.
	hasRelativeDeadline bool

	id, from, to, currency, amount, amountMajor, reference string

	file, resultsFile string
	fileOptions       paymentcsv.Options
	runOptions        paymentrun.Options
}

func newTransferSendCommand() *cobra.Command {
	var options sendOptions
	command := &cobra.Command{
		Use:   "send",
		Short: "Send one transfer, or a CSV file of transfers, and wait for the final outcome",
		Long: `Send one transfer, or a CSV file of transfers, and wait for the final outcome.

An ID moves money at most once, so repeating a command with the same --id, or the same file, is safe.

A file has the columns debit_account, credit_account, currency, amount_major (12.50) or amount_minor
(1250), and optionally id and reference. Unless each id is a UUID, --batch names the payment run.
Every row is checked, and compared with the payments of earlier runs, before any is sent.
Rows settle in no particular order.

A reference is encrypted to the paying and the receiving firm, which must have published their keys.

Without --timeout, one transfer is given a minute, and a file as long as it makes progress.

Exit status: 0 if everything settled; 1 if nothing was sent; 4 if a transfer was rejected or refused;
5 if an outcome is unknown or a row expired, in which case run the same command again; 6 if earlier
runs had already paid every row of the file, so that this run paid nothing.`,
		Example: `  dovetail transfer send --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250

  dovetail transfer send --node https://validator.example:7443 --genesis genesis.json \
    --access-key access.pem --key payment.pem --id 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa \
    --from F3-1042 --to F7-15 --currency EUR --amount-major 12.50 --reference "invoice 2291"

  dovetail transfer send --file payments.csv --batch payroll-2027-01 --dry-run
  dovetail transfer send --devnet devnet --file payments.csv --batch payroll-2027-01 --results results.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case command.Flags().Changed("control-count") && options.fileOptions.ControlCount <= 0:
				return fmt.Errorf("--control-count is %d, expected more than 0", options.fileOptions.ControlCount)
			case command.Flags().Changed("file"):
				return options.sendFile(command)
			}
			return options.sendTransfer(command)
		},
	}
	options.addPaymentFlags(command)
	options.addEncryptionFlags(command)
	options.addAccountFlags(command)
	flags := command.Flags()
	flags.Func("file", "CSV `file` of transfers", func(path string) error {
		if flags.Changed("file") { // Keeping only the last one would leave the other unpaid.
			return errors.New("the flag is repeated, expected one file; run the command once for each")
		}
		options.file = path
		return nil
	})
	flags.StringVar(&options.fileOptions.BatchName, "batch", "", "`name` of this payment run, for a file without UUIDs; a new name pays again")
	flags.IntVar(&options.runOptions.MaxNewRows, "new-rows", 0, "confirm that up to this `number` of rows, edited or added since an earlier run of --batch, are new payments")
	flags.StringVar(&options.runOptions.RecordDirectory, "batch-dir", "", "`directory` that records the IDs of each --batch (default: dovetail/batches in the user's configuration directory)")
	flags.BoolVar(&options.runOptions.ShouldRetryRejected, "retry-rejected", false, "send the rows that an earlier run got rejected again, such as after insufficient_funds")
	flags.BoolVar(&options.runOptions.HasEarlierRunEnded, "earlier-run-ended", false, "confirm that no process of an earlier release still runs this batch; the command then waits for --expiry")
	flags.BoolVar(&options.runOptions.AreUnmarkedBatchesClosed, "unmarked-batches-closed", false, "on a network that began at protocol version 1 or 2, confirm that no release of that time ran this --batch")
	flags.StringVar(&options.fileOptions.Encoding, "encoding", "utf-8", "`name` of the file's character encoding, such as windows-1252")
	flags.StringArrayVar(&options.fileOptions.IgnoredColumns, "ignore-column", nil, "`name` of a column that has no effect on the payments; repeat it for others")
	flags.IntVar(&options.fileOptions.ControlCount, "control-count", 0, "expected `number` of rows")
	flags.StringArrayVar(&options.fileOptions.ControlTotals, "control-total", nil, "expected `sum` in the unit of the amount column; for several currencies, repeat it as USD=1250.00")
	flags.StringVar(&options.resultsFile, "results", "", "`file` for one result for each row (default: standard output)")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check the input and show what would be sent, without a key; given a validator, also check a file against earlier runs and balances")
	command.MarkFlagsOneRequired("file", "from")
	command.MarkFlagsRequiredTogether("from", "to", "currency")
	command.MarkFlagsMutuallyExclusive("amount", "amount-major", "file")
	for _, name := range []string{"from", "reference", "id"} {
		command.MarkFlagsMutuallyExclusive(name, "file")
	}
	for _, name := range []string{"batch", "results", "new-rows", "batch-dir", "retry-rejected", "earlier-run-ended", "unmarked-batches-closed", "encoding", "ignore-column", "control-count", "control-total"} {
		command.MarkFlagsMutuallyExclusive(name, "from")
	}
	return command
}

func (o *sendOptions) newSigningClient(firm protocol.FirmID) (*client.Client, error) {
	config, err := o.connection.BuildSigningConfig(firm, protocol.RolePayment)
	if err != nil {
		return nil, err
	}
	// Another run may have sent a given ID, and its copy could settle after a refusal, once the account is opened.
	config.Expiry, config.CertifyRejections = o.expiry, o.id != ""
	return client.New(config)
}

func (o *sendOptions) addAccountFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.from, "from", "", "`account` to debit, such as F0-1; its firm signs")
	flags.StringVar(&o.to, "to", "", "`account` to credit")
	flags.StringVar(&o.currency, "currency", "", "currency `code` of both accounts, such as USD")
}

// addPaymentFlags registers the flags of every command that sends a transfer with an amount and a reference.
func (o *sendOptions) addPaymentFlags(command *cobra.Command) {
	o.addSubmissionFlags(command)
	o.addAmountFlags(command)
	command.Flags().StringVar(&o.reference, "reference", "", "`text` for the payee, which every firm can read")
}

func (o *sendOptions) addAmountFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.amount, "amount", "", "`amount` in minor units, such as 1250 for 12.50")
	flags.StringVar(&o.amountMajor, "amount-major", "", "`amount` in major units, such as 12.50")
	flags.StringVar(&o.decimalSeparator, "decimal-separator", "", "`character` before the decimals, \".\" or \",\"; needed only for amounts such as 1,234")
}

// addSubmissionFlags registers the flags of every command that sends a transfer, and classifies the errors of its RunE.
func (o *sendOptions) addSubmissionFlags(command *cobra.Command) {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return o.getSendState(o.id).classifyError(run(command, arguments))
	}
	o.connection.AddFlags(command)
	o.connection.AddKeyFlag(command, protocol.RolePayment)
	flags := command.Flags()
	flags.StringVar(&o.id, "id", "", "`UUID` that makes a retry safe (default: a new one)")
	flags.DurationVar(&o.expiry, "expiry", client.DefaultExpiry, "ledger time after which a signed transfer can no longer settle")
	command.PreRunE = func(*cobra.Command, []string) error {
		if o.decimalSeparator != "" && o.decimalSeparator != "." && o.decimalSeparator != "," {
			return fmt.Errorf(`--decimal-separator is %q, expected "." or ","`, o.decimalSeparator)
		}
		if o.expiry <= 0 {
			return fmt.Errorf("--expiry is %s, expected more than 0", o.expiry)
		}
		return nil
	}
}

func (o *sendOptions) getSendState(id string) sendState {
	return sendState{mayHaveEffect: o.id != "" && !o.isDryRun, advice: "the transfer may have taken effect or may still, so repeat the command with --id " + id}
}

// addEncryptionFlags follows addPaymentFlags in a command that encrypts its references.
func (o *sendOptions) addEncryptionFlags(command *cobra.Command) {
	o.encryption.addFlags(command)
	command.Flags().BoolVar(&o.isPlaintext, "plaintext-references", false, "send references unencrypted, so that every firm can read them for ever")
	command.Flag("reference").Usage = "`text` for the payee, which is encrypted to the two firms"
}

// addSingleTransferFlags is addPaymentFlags for a command that takes no file.
func (o *sendOptions) addSingleTransferFlags(command *cobra.Command) {
	o.connection.Timeout = defaultSendTimeout
	o.addPaymentFlags(command)
	command.Flags().BoolVar(&o.isDryRun, "dry-run", false, "check the input and show what would be sent, without a key")
	command.MarkFlagsMutuallyExclusive("amount", "amount-major")
}

const sendExitStatuses = `An ID moves money at most once, so repeating the command with the same --id is safe.

Exit status: 0 if the transfer settled; 1 if nothing was sent; 4 if it was rejected or refused; 5 if the
outcome is unknown or could not be written, in which case run the command again with the same --id. With --id,
an expiry or an error of the connection or key gives 5 too, because an earlier run may have paid.`

func (o *sendOptions) parseID(command *cobra.Command) (protocol.TransferID, error) {
	id := client.NewTransferID()
	// An empty --id, as from an unset shell variable, must not silently become a random ID.
	if command.Flags().Changed("id") {
		if err := id.UnmarshalText([]byte(o.id)); err != nil {
			return id, cli.MarkNoEffect(fmt.Errorf("--id: %w", err))
		}
	}
	return id, nil
}

func (o *sendOptions) parseAmount(currency protocol.Currency) (protocol.Amount, error) {
	if o.amount == "" && o.amountMajor == "" {
		return 0, cli.MarkNoEffect(errors.New("--amount or --amount-major is required"))
	}
	format := money.AmountFormat{IsMajor: o.amountMajor != "", DecimalSeparator: o.decimalSeparator}
	amount, err := money.ParseAmount(o.amount+o.amountMajor, currency, format)
	if err != nil {
		return 0, cli.MarkNoEffect(fmt.Errorf("%s: %w", client.CodeInvalidAmount, err))
	}
	return amount, nil
}

// parsePayment returns a transfer without its accounts.
func (o *sendOptions) parsePayment(command *cobra.Command) (transfer protocol.Transfer, err error) {
	transfer.Reference = []byte(o.reference)
	if transfer.ID, err = o.parseID(command); err != nil {
		return transfer, err
	}
	if err := transfer.Currency.UnmarshalText([]byte(strings.ToUpper(o.currency))); err != nil {
		return transfer, cli.MarkNoEffect(fmt.Errorf("--currency: %s: %w", client.CodeInvalidCurrency, err))
	}
	transfer.Amount, err = o.parseAmount(transfer.Currency)
	return transfer, err
}

// parseTransfer is parsePayment with the flags of addAccountFlags.
func (o *sendOptions) parseTransfer(command *cobra.Command) (protocol.Transfer, error) {
	transfer, err := o.parsePayment(command)
	if err != nil {
		return transfer, err
	}
	if err := transfer.Debit.UnmarshalText([]byte(o.from)); err != nil {
		return transfer, cli.MarkNoEffect(fmt.Errorf("--from: %w", err))
	}
	if err := transfer.Credit.UnmarshalText([]byte(o.to)); err != nil {
		return transfer, cli.MarkNoEffect(fmt.Errorf("--to: %w", err))
	}
	return transfer, nil
}

func (o *sendOptions) sendTransfer(command *cobra.Command) error {
	transfer, err := o.parseTransfer(command)
	if err != nil {
		return err
	}
	return o.sendParsedTransfer(command, transfer)
}

func (o *sendOptions) sendParsedTransfer(command *cobra.Command, transfer protocol.Transfer) error {
	if err := transfer.Validate(); err != nil {
		return cli.MarkNoEffect(err)
	}
	return o.runSend(command, transfer.GetOwner(), &transfer, func(ctx context.Context, ledger *client.Client) (client.Outcome, error) {
		return o.sendEncrypted(ctx, ledger, transfer, ledger.Send)
	})
}

// sendEncrypted calls send with transfer, whose reference it encrypts. Each run encrypts to other bytes, and an earlier run may
// have sent plaintext, so it recognizes the same payment under the ID by its decrypted content, and with any deadline
// if that is relative.
func (o *sendOptions) sendEncrypted(ctx context.Context, ledger *client.Client, transfer protocol.Transfer,
	send func(context.Context, protocol.Transfer) (client.Outcome, error),
) (outcome client.Outcome, err error) {
	if len(transfer.Reference) == 0 && !o.hasRelativeDeadline {
		return send(ctx, transfer)
	}
	genesis, err := o.connection.ReadGenesis()
	if err != nil {
		return outcome, err
	}
	key := protocol.TransferKey{Firm: transfer.Debit.Firm(), ID: transfer.ID}
	keyring, err := o.encryption.readKeyring(&o.connection, genesis.Hash(), key.Firm)
	if err != nil {
		return outcome, err
	}
	sent := transfer
	if !o.isPlaintext && len(transfer.Reference) > 0 {
		err = o.encryptReference(ctx, ledger, keyring, &sent)
	}
	if err == nil {
		if outcome, err = send(ctx, sent); outcome.Code != client.CodeIDConflict {
			return outcome, err
		}
	} else if o.id == "" {
		return outcome, err
	}
	record, readErr := ledger.GetTransfer(ctx, key)
	isUnused := client.GetCode(readErr) == client.CodeNotFound || readErr == nil && record.Position.Height == 0
	switch {
	case isUnused && outcome.Code == "" && (readErr == nil || errors.Is(err, remittance.ErrReadRegistry)):
		readErr = err // an earlier run is pending here, or may be elsewhere
	case isUnused && outcome.Code == "":
		return outcome, cli.MarkNoEffect(err)
	case isUnused:
		readErr = errors.New("the validator does not have the ID's earlier transfer yet")
	case readErr == nil:
		readErr = keyring.Decrypt(record.Transfer)
	}
	if readErr == nil && record.Transfer != nil && o.hasRelativeDeadline {
		transfer.ReserveUntil, transfer.QueueUntil = record.Transfer.ReserveUntil, record.Transfer.QueueUntil
	}
	switch {
	case readErr != nil:
		return client.Outcome{Firm: key.Firm, ID: key.ID, Status: client.StatusPending}, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, readErr)
	case record.Transfer == nil || !remittance.HasEqualContent(record.Transfer, &transfer):
		if outcome.Code == "" {
			err = cli.MarkNoEffect(err)
		}
		return outcome, err
	}
	outcome = client.Outcome{Firm: key.Firm, ID: key.ID, Status: record.Status, Result: record.Result, Position: record.Position}
	if !outcome.Status.HasEffect() {
		return outcome, &client.OutcomeError{Outcome: outcome}
	}
	return outcome, nil
}

// encryptReference is Keyring.EncryptOnce. A lagging validator can lack the transfer of an earlier run with --id, and the keys
// that it used, so a marker must precede a final error.
func (o *sendOptions) encryptReference(ctx context.Context, ledger *client.Client, keyring *remittance.Keyring, transfer *protocol.Transfer) error {
	err := keyring.EncryptOnce(ctx, ledger, transfer)
	if err == nil || errors.Is(err, remittance.ErrReadRegistry) || o.id == "" {
		return err
	}
	if markerErr := paymentrun.CertifyMarker(ctx, ledger, transfer.Debit.Firm()); markerErr != nil {
		return fmt.Errorf("%w: %w", remittance.ErrReadRegistry, paymentrun.WrapUnconfirmedError(err, markerErr))
	}
	return keyring.EncryptOnce(ctx, ledger, transfer)
}

func describeOutcome(outcome *client.Outcome) string {
	if !outcome.Status.HasEffect() {
		return fmt.Sprintf("%s: ID %s of firm %d", outcome.Status, outcome.ID, outcome.Firm)
	}
	return fmt.Sprintf("%s at height %d, index %d: ID %s of firm %d", outcome.Status, outcome.Position.Height, outcome.Position.Index, outcome.ID, outcome.Firm)
}

// runSend calls send, which sends transfer with a client that signs for firm, and reports the outcome.
func (o *sendOptions) runSend(command *cobra.Command, firm protocol.FirmID, transfer *protocol.Transfer, send func(context.Context, *client.Client) (client.Outcome, error)) error {
	if o.isDryRun {
		return cli.Printf(command, transfer, "Dry run: would send %s.", describePayment(transfer))
	}
	ledger, err := o.newSigningClient(firm)
	if err != nil {
		return err
	}
	defer ledger.Close()
	if !command.Flags().Changed("timeout") {
		o.connection.Timeout = defaultSendTimeout
	}
	ctx, cancel := o.connection.NewContext(command)
	defer cancel()
	printSendingID(command, describePayment(transfer), transfer.ID)
	state := o.getSendState(transfer.ID.String())
	outcome, err := send(ctx, ledger)
	if outcome.Status == "" {
		return state.classifyError(err)
	}
	if err != nil && !state.isFinal(&outcome) {
		outcome.Status, outcome.Code = client.StatusPending, ""
	}
	if printErr := cli.Printf(command, outcome, "%s", describeOutcome(&outcome)); err == nil && printErr != nil {
		state.mayHaveEffect, err = true, fmt.Errorf("the transfer has status %s, but writing its outcome failed: %w", outcome.Status, printErr)
	}
	return state.classifyError(err)
}
