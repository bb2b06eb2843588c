package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentrun"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const rerunAdvice = "run the same command again, which pays no row twice"

func (o *sendOptions) readPaymentFile() (*paymentcsv.File, error) {
	input, err := os.Open(o.file)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	inputInfo, err := input.Stat()
	if err != nil {
		return nil, err
	}
	if resultsInfo, err := os.Stat(o.resultsFile); err == nil && os.SameFile(inputInfo, resultsInfo) {
		return nil, fmt.Errorf("--results %s would overwrite the payment file", o.resultsFile)
	}
	options := o.fileOptions
	options.DecimalSeparator, options.ByteCount, options.Now = o.decimalSeparator, inputInfo.Size(), time.Now()
	return paymentcsv.Read(input, options)
}

// reportRefusal lists the lines of err, if it has any, and returns the error of a run that sent nothing.
func (o *sendOptions) reportRefusal(command *cobra.Command, err error) error {
	if lineErrors, hasLines := errors.AsType[paymentcsv.LineErrors](err); hasLines {
		if cli.IsJSON(command) {
			_ = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"invalid_rows": lineErrors})
		} else if len(lineErrors) > 1 {
			for _, lineError := range lineErrors {
				fmt.Fprintf(command.ErrOrStderr(), "%s: line %d: %s\n", o.file, lineError.Line, lineError.Message)
			}
		}
	}
	if _, isUnknown := errors.AsType[*paymentrun.UnknownStateError](err); isUnknown {
		return o.classifyRunError(err)
	}
	return fmt.Errorf("nothing was sent: %s: %w", o.file, err)
}

// classifyRunError takes an error that ends a run before its first row, and that is no defect of the file.
func (o *sendOptions) classifyRunError(err error) error {
	state := sendState{mayHaveEffect: !o.isDryRun, advice: "this run sent no row, but an earlier one may have, so " + rerunAdvice}
	return state.classifyError(fmt.Errorf("%s: %w", o.file, err))
}

func (o *sendOptions) newRun(command *cobra.Command, file *paymentcsv.File) (run *paymentrun.Run, err error) {
	options, firm := o.runOptions, file.Rows[0].Transfer.Debit.Firm()
	options.IsDryRun, options.IsPlaintext, options.Progress = o.isDryRun, o.isPlaintext, command.ErrOrStderr()
	if o.isDryRun {
		options.Client, err = o.connection.BuildConfig()
	} else {
		options.Client, err = o.connection.BuildSigningConfig(firm, protocol.RolePayment)
	}
	if err != nil {
		return nil, err
	}
	genesis, err := o.connection.ReadGenesis()
	if err != nil {
		return nil, fmt.Errorf("look up earlier payments: %w", err)
	}
	if genesis.State != nil {
		options.FirstVersion = &genesis.State.ProtocolVersion
	}
	options.Client.Expiry = o.expiry
	if options.Keyring, err = o.encryption.readKeyring(&o.connection, options.Client.Network, firm); err != nil {
		return nil, err
	}
	return paymentrun.New(file, options)
}

// checkFile returns the results of a dry run. With a validator, it also checks earlier runs and balances.
func (o *sendOptions) checkFile(ctx context.Context, command *cobra.Command, file *paymentcsv.File) ([]paymentcsv.Result, error) {
	if len(o.connection.URLs) == 0 && o.connection.DevnetDirectory == "" {
		fmt.Fprintln(command.ErrOrStderr(), "Earlier runs and balances are not checked without --node or --devnet.")
		return slices.Repeat([]paymentcsv.Result{{Status: paymentcsv.StatusValid}}, len(file.Rows)), nil
	}
	run, err := o.newRun(command, file)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	if err := run.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := run.CheckFunds(ctx); err != nil {
		return nil, err
	}
	for index := range run.Results {
		if result := &run.Results[index]; result.Status == client.StatusPending && result.Detail == "" {
			result.Status = paymentcsv.StatusValid
		}
	}
	return run.Results, nil
}

func (o *sendOptions) sendFile(command *cobra.Command) error {
	file, err := o.readPaymentFile()
	if err != nil {
		return o.reportRefusal(command, err)
	}
	writeFileTotals(command.ErrOrStderr(), o.file, file)
	ctx, cancel := o.connection.NewContext(command)
	defer cancel()
	var run *paymentrun.Run
	var results []paymentcsv.Result
	var sendErr error
	if o.isDryRun {
		results, err = o.checkFile(ctx, command, file)
		sendErr = paymentrun.ErrRetryInFlight // the only cause of a pending row in a dry run
	} else if run, err = o.newRun(command, file); err != nil {
		return o.classifyRunError(err)
	} else {
		defer run.Close()
		err = run.Prepare(ctx)
	}
	if err != nil {
		return o.reportRefusal(command, err)
	}
	output := command.OutOrStdout()
	var resultsFile *os.File
	if o.resultsFile != "" {
		if resultsFile, err = os.Create(o.resultsFile); err != nil {
			return o.classifyRunError(err)
		}
		defer resultsFile.Close()
		output = resultsFile
	}
	writeRows, writtenCount := file.WriteResults, 0
	if cli.IsJSON(command) {
		writeRows = file.WriteJSONResults
	}
	writeResults := func(rowCount int) {
		if err == nil && rowCount > writtenCount {
			err, writtenCount = writeRows(output, results[:rowCount], writtenCount), rowCount
		}
	}
	if !o.isDryRun {
		secondSignal, release := cli.CatchSecondSignal()
		defer release()
		run.ProofCancellation, run.OnFinalResults, results = secondSignal, writeResults, run.Results
		sendErr = run.Send(ctx)
	}
	writeResults(len(results))
	summary := summarizeResults(file.Rows, results)
	if resultsFile != nil {
		err = cmp.Or(err, resultsFile.Close(), cli.Print(command, summary, summary.writeText))
	} else if !cli.IsJSON(command) {
		summary.writeText(command.ErrOrStderr())
	}
	if err != nil && !o.isDryRun {
		return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("write results: %w; %s", err, rerunAdvice)}
	}
	return cmp.Or(err, summary.getExitError(sendErr))
}
