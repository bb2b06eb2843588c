package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

type connectorFlags struct {
	connection   cli.Connection
	firm         protocol.FirmID
	fallbackURLs []string
	config       connector.Config
	listen       httplistener.Config
}

func newConnectorCommand() *cobra.Command {
	var options connectorFlags
	command := &cobra.Command{
		Use:   "connector",
		Short: "Serve a firm's systems: payments as JSON or ISO 20022",
		Long: `Serve a firm's systems over HTTP, until SIGINT or SIGTERM. The connector holds the firm's keys, and
encrypts, signs, submits and retries each payment. The ledger remembers each one, so a firm may run several.
Every caller needs a bearer token of --token-file. Without --key, the connector only reads.

Each line of the token file is a secret alone, or
  token NAME SECRET rights=LIST accounts=LIST [payment_limit=LIST] [daily_limit=LIST]
NAME has up to 21 letters, digits and ._-. A secret has at least 22 random characters. A list has commas
and no spaces: pay,read or F3-0,F3-10..F3-19 or USD:20000,EUR:500. A word that starts with # begins a comment.

These lines are invalid:
  - One that starts with an option, or with another format's comment: ; // -- /* <!--
  - A secret alone that is indented after a named token, or has under 5 distinct characters. In a file with
    comments or named tokens, also one that contains a comma, a colon or two dots, or repeats another.
  - A secret alone that follows a comment, if it has hyphenated words or a character outside base64. Put an
    empty line before it.
  - A last line without a line break, if it can move money and lacks one of the two limits, or if it ends
    in a single account.
An invalid line stops the start. In a running connector it disables each secret on it, the named token that
it may continue, and the bare secrets between an invalid named token and the next valid one.

With a daily_limit, the connector does not start while the current day's audit file is incomplete. After a
start, that token's payments wait 2 to 15 s for the first answer of a --node, and get 503 without it.`,
		Example: `  dovetail connector --firm 3 --node https://a.example:7443 --node https://b.example:7443 \
      --genesis genesis.json --key acme/payment.pem --access-key acme/access.pem \
      --encryption-keys acme/encryption --token-file acme/connector.token --routing-table routing.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	options.connection.AddValidatorFlags(command)
	options.connection.AddKeyFlag(command, protocol.RolePayment)
	flags := command.Flags()
	flags.Uint16Var((*uint16)(&options.firm), "firm", 0, "`ID` of the firm that pays")
	flags.StringSliceVar(&options.fallbackURLs, "fallback-node", nil, "API `URL` of another firm's validator, used and verified while no --node works")
	flags.StringVar(&options.config.TokenFile, "token-file", "", "`file` with the callers' bearer tokens and their rights; created with one token if it does not exist")
	flags.StringVar(&options.config.EncryptionKeyDirectory, "encryption-keys", "", "`directory` with the firm's current and earlier encryption keys")
	flags.StringVar(&options.config.RoutingTableFile, "routing-table", "", "CSV `file` that maps BICs, routing numbers and IBANs to accounts, for ISO 20022")
	flags.StringVar(&options.config.AuditDirectory, "audit-dir", "", "`directory` of this connector's audit log, which a token's daily_limit requires (default: the log goes to standard error)")
	flags.UintVar(&options.config.ConnectorCount, "connector-count", 0, "`number` of the firm's connectors, standbys included, which a token's daily_limit requires; each gets an equal share of it")
	flags.StringArrayVar(&options.config.LowBalances, "low-balance", nil, "`ACCOUNT=CURRENCY:AMOUNT`, such as F3-1=USD:1000.50: export this account's balance and alert threshold as metrics; repeatable")
	flags.StringVar(&options.config.OTLPEndpoint, "otlp-endpoint", "", "`URL` of an OpenTelemetry collector (OTLP over HTTP) for the spans of sampled requests (default: no spans)")
	flags.StringVar(&options.listen.Address, "listen", "127.0.0.1:7500", "`host:port`; any but loopback requires --tls-certificate")
	flags.StringVar(&options.listen.TLSCertificateFile, "tls-certificate", "", "PEM `file` with the listener's certificate chain")
	flags.StringVar(&options.listen.TLSKeyFile, "tls-key", "", "PEM `file` with the key of --tls-certificate")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	cli.RequireFlags(command, "firm")
	return command
}

func (f *connectorFlags) buildConfig() (config connector.Config, err error) {
	config = f.config
	if _, err := os.Stat(config.EncryptionKeyDirectory); err != nil && config.EncryptionKeyDirectory != "" {
		return config, fmt.Errorf("--encryption-keys: %w", err)
	}
	if directory := f.connection.DevnetDirectory; directory != "" {
		config.TokenFile = cmp.Or(config.TokenFile, devnet.GetConnectorPath(directory, f.firm, "token"))
		config.EncryptionKeyDirectory = cmp.Or(config.EncryptionKeyDirectory, keys.GetEncryptionDirectory(devnet.GetFirmDirectory(directory, f.firm)))
		if _, err := os.Stat(devnet.GetRoutingTablePath(directory)); err == nil {
			config.RoutingTableFile = cmp.Or(config.RoutingTableFile, devnet.GetRoutingTablePath(directory))
		}
	}
	if config.TokenFile == "" || config.EncryptionKeyDirectory == "" {
		return config, errors.New("--token-file and --encryption-keys are required")
	}
	if config.Client, err = f.buildClientConfig(); err != nil {
		return config, err
	}
	config.Client.FallbackURLs, config.Client.Verifier, config.Client.OnStaleRead = f.fallbackURLs, new(verify.BlockVerifier), nil
	return config, tokens.EnsureFile(config.TokenFile)
}

func (f *connectorFlags) buildClientConfig() (client.Config, error) {
	if f.connection.GetKeyPath(f.firm, protocol.RolePayment) != "" {
		return f.connection.BuildSigningConfig(f.firm, protocol.RolePayment)
	}
	return f.connection.BuildFirmConfig(f.firm)
}

func (f *connectorFlags) run(command *cobra.Command) error {
	// An unset shell variable must not make a connector that is ready and cannot pay.
	if command.Flags().Changed("key") && f.connection.KeyFile == "" {
		return errors.New("--key is empty; omit it for a connector that only reads")
	}
	config, err := f.buildConfig()
	if err != nil {
		return err
	}
	// A payment waits for its audit record, so those bypass the queue.
	config.AuditOutput = command.ErrOrStderr()
	config.LogOutput = cli.QueueErrorOutput(command)
	f.listen.Logger = slog.New(slog.NewTextHandler(config.LogOutput, nil))
	if os.Getenv("GOMEMLIMIT") == "" && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(memory.GCPercent)
		debug.SetMemoryLimit(memory.Limit)
	}
	server, err := connector.New(config)
	if err != nil {
		return err
	}
	listener, err := connector.Listen(f.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	address := listener.Addr().String()
	if config.IsReadOnly() {
		f.listen.Logger.Info("read-only: there is no --key, so payments are refused")
	}
	if err := cli.Printf(command, map[string]any{"event": "listening", "address": address}, "The connector of firm %d listens on %s. Its tokens are in %s.", f.firm, address, config.TokenFile); err != nil {
		return err
	}
	return server.Serve(command.Context(), listener)
}
