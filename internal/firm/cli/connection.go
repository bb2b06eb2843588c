package cli

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Connection holds the flags that say which validators a command uses, and how.
type Connection struct {
	URLs            []string
	DevnetDirectory string
	GenesisFile     string
	AccessKeyFile   string
	RootCAFile      string
	Timeout         time.Duration
	MinHeight       uint64
	AllowStale      bool
	// KeyFile is the signing key. AddKeyFlag registers it.
	KeyFile string

	command *cobra.Command
}

// AddValidatorFlags registers --node, --devnet, --genesis, --access-key and --tls-ca.
func (c *Connection) AddValidatorFlags(command *cobra.Command) {
	c.AddCredentialFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&c.URLs, "node", nil, "API `URL` of a validator; repeat it to name alternatives")
	flags.StringVar(&c.DevnetDirectory, "devnet", "", "`directory` of a development network, which supplies the defaults of --node, --genesis and --key")
}

// AddCredentialFlags registers --genesis, --access-key and --tls-ca, for a command that sets URLs itself.
func (c *Connection) AddCredentialFlags(command *cobra.Command) {
	c.command = command
	flags := command.Flags()
	flags.StringVar(&c.GenesisFile, "genesis", "", "genesis `file`; a validator of another network is refused")
	flags.StringVar(&c.AccessKeyFile, "access-key", "", "`file` or pkcs11: URI of the firm's access key, for https URLs")
	flags.StringVar(&c.RootCAFile, "tls-ca", "", "PEM `file` with the certificates that validate https URLs (default: the system's)")
}

// AddFlags is AddValidatorFlags, and also registers --min-height, --allow-stale and --timeout. The default of
// --timeout is Timeout's value; 0 means none.
func (c *Connection) AddFlags(command *cobra.Command) {
	c.AddValidatorFlags(command)
	flags := command.Flags()
	flags.Uint64Var(&c.MinHeight, "min-height", 0, "use only a validator that has applied this `height`")
	flags.BoolVar(&c.AllowStale, "allow-stale", c.AllowStale, "if no validator is current, read from one that is removed, cut off or far behind")
	flags.DurationVar(&c.Timeout, "timeout", c.Timeout, "limit for the whole command; 0 is no limit")
}

// AddKeyFlag registers --key, the location of the firm's key for role.
func (c *Connection) AddKeyFlag(command *cobra.Command, role protocol.KeyRole) {
	command.Flags().StringVar(&c.KeyFile, "key", "", fmt.Sprintf("`file` or pkcs11: URI of the firm's %s key", role))
}

// NewContext returns command's context, limited by --timeout.
func (c *Connection) NewContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	if c.Timeout <= 0 {
		return context.WithCancel(command.Context())
	}
	return context.WithTimeout(command.Context(), c.Timeout)
}

// ListURLs returns the values of --node, or else the URLs of --devnet.
func (c *Connection) ListURLs() ([]string, error) {
	switch {
	case len(c.URLs) > 0:
		return c.URLs, nil
	case c.DevnetDirectory == "":
		return nil, MarkNoEffect(errors.New("--node or --devnet is required"))
	}
	manifest, err := devnet.ReadManifest(c.DevnetDirectory)
	if err != nil {
		return nil, err
	}
	return manifest.ListURLs(), nil
}

// ReadGenesis reads the file of --genesis, or else that of --devnet.
func (c *Connection) ReadGenesis() (*protocol.Genesis, error) {
	switch {
	case c.GenesisFile != "":
		return protocol.ReadGenesis(c.GenesisFile)
	case c.DevnetDirectory != "":
		return protocol.ReadGenesis(devnet.GetGenesisPath(c.DevnetDirectory))
	}
	return nil, MarkNoEffect(errors.New("--genesis or --devnet is required"))
}

// GetKeyPath returns the value of --key, or else the path of firm's key for role in --devnet, or else "".
func (c *Connection) GetKeyPath(firm protocol.FirmID, role protocol.KeyRole) string {
	if c.KeyFile != "" || c.DevnetDirectory == "" {
		return c.KeyFile
	}
	return keys.GetSignerPath(devnet.GetFirmDirectory(c.DevnetDirectory, firm), role)
}

// ReadSigner reads the key at GetKeyPath.
func (c *Connection) ReadSigner(firm protocol.FirmID, role protocol.KeyRole) (crypto.Signer, error) {
	path := c.GetKeyPath(firm, role)
	if path == "" {
		return nil, MarkNoEffect(fmt.Errorf("--key is required: the file or pkcs11: URI of firm %d's %s key", firm, role))
	}
	return c.openSigner(path)
}

// openSigner stops waiting for a token at a signal, or after --timeout.
func (c *Connection) openSigner(location string) (crypto.Signer, error) {
	if c.command == nil {
		return signers.Open(location)
	}
	ctx, cancel := c.NewContext(c.command)
	defer cancel()
	return signers.OpenContext(ctx, location)
}

// BuildConfig returns the configuration of a client that does not sign. A read gives up after two
// attempts for each URL. Network is set only with --genesis or --devnet.
func (c *Connection) BuildConfig() (config client.Config, err error) {
	if config.URLs, err = c.ListURLs(); err != nil {
		return config, err
	}
	config.ReadAttempts, config.MinHeight = 2*len(config.URLs), c.MinHeight
	config.AllowStale, config.OnStaleRead = c.AllowStale, c.newStaleReporter()
	if c.GenesisFile != "" || c.DevnetDirectory != "" {
		genesis, err := c.ReadGenesis()
		if err != nil {
			return config, err
		}
		config.Network = genesis.Hash()
	}
	if c.AccessKeyFile != "" {
		if config.AccessKey, err = c.openSigner(c.AccessKeyFile); err != nil {
			return config, fmt.Errorf("--access-key: %w", err)
		}
	}
	if c.RootCAFile != "" {
		certificates, err := inputfile.Read(c.RootCAFile, inputfile.MaxSettingsBytes)
		if err != nil {
			return config, fmt.Errorf("--tls-ca: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(certificates) {
			return config, fmt.Errorf("--tls-ca: %s contains no PEM certificate", c.RootCAFile)
		}
	}
	return config, nil
}

// BuildFirmConfig is BuildConfig for a client that acts for firm. From then on, a write to a closed pipe
// fails instead of killing the process, so that the command can still report what it has sent.
func (c *Connection) BuildFirmConfig(firm protocol.FirmID) (client.Config, error) {
	signal.Ignore(syscall.SIGPIPE)
	config, err := c.BuildConfig()
	if err != nil {
		return config, err
	}
	if config.Network == (protocol.Network{}) {
		return config, MarkNoEffect(errors.New("--genesis or --devnet is required, because signatures and transfer IDs cover the genesis hash"))
	}
	config.Firm = firm
	return config, nil
}

// BuildSigningConfig is BuildFirmConfig with firm's key for role.
func (c *Connection) BuildSigningConfig(firm protocol.FirmID, role protocol.KeyRole) (client.Config, error) {
	config, err := c.BuildFirmConfig(firm)
	if err == nil {
		config.Signer, err = c.ReadSigner(firm, role)
	}
	return config, err
}

// NewSigningClient returns a client with the configuration of BuildSigningConfig.
func (c *Connection) NewSigningClient(firm protocol.FirmID, role protocol.KeyRole) (*client.Client, error) {
	config, err := c.BuildSigningConfig(firm, role)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// NewClient returns a client with the configuration of BuildConfig.
func (c *Connection) NewClient() (*client.Client, error) {
	config, err := c.BuildConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// newStaleReporter returns a client.Config.OnStaleRead that writes one line to standard error.
func (c *Connection) newStaleReporter() func(string, time.Duration) {
	var once sync.Once
	return func(url string, headAge time.Duration) {
		once.Do(func() {
			c.command.PrintErrf("NOT CURRENT: no validator has a recent block. This answer is from %s, whose latest block is %s old.\n", url, headAge.Round(time.Second))
		})
	}
}
