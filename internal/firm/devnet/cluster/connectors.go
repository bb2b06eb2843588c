package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// StartConnectors runs one connector for each firm of the genesis, and returns once they all serve. It first creates
// the files and publishes the encryption keys that are missing. The validators must be ready.
func (c *Cluster) StartConnectors(ctx context.Context, executable string) error {
	if err := errors.Join(c.PublishEncryptionKeys(ctx), c.ensureRoutingTable()); err != nil {
		return err
	}
	firms := c.Genesis.State.Firms
	ports, err := devnet.ReserveAddresses(len(firms))
	if err != nil {
		return err
	}
	ports.Release()
	for index, firm := range firms {
		if err := c.startConnector(executable, firm.ID, ports.Addresses[index]); err != nil {
			return fmt.Errorf("start the connector of firm %d: %w", firm.ID, err)
		}
	}
	for firm := range c.Connectors {
		if err := waitForProcess(ctx, c.Connectors[firm], c.Manifest.Connectors[firm].URL, "/healthz"); err != nil {
			return fmt.Errorf("the connector of firm %d %w", firm, err)
		}
	}
	return c.Manifest.Write(c.Directory)
}

// ErrNoEncryptionKeys reports a network whose firms cannot publish encryption keys.
var ErrNoEncryptionKeys = errors.New("connectors need encryption keys, which this network's protocol version lacks; activate version 2 first")

// PublishEncryptionKeys creates and publishes the key of each firm of the genesis that has none.
func (c *Cluster) PublishEncryptionKeys(ctx context.Context) error {
	config := client.Config{URLs: c.Manifest.ListURLs(), Network: c.Genesis.Hash()}
	ledger, err := client.New(config)
	if err != nil {
		return err
	}
	defer ledger.Close()
	registry, err := ledger.GetRegistry(ctx)
	if err != nil {
		return err
	}
	if registry.ProtocolVersion.Rules().LastActionType < protocol.ActionSetEncryptionKey {
		return ErrNoEncryptionKeys
	}
	var group errgroup.Group
	heights := make([]uint64, len(registry.Firms))
	for index, firm := range registry.Firms {
		if firm.EncryptionKey != (protocol.PublicKey{}) || int(firm.ID) >= len(c.Genesis.State.Firms) {
			continue
		}
		group.Go(func() (err error) {
			if heights[index], err = publishEncryptionKey(ctx, config, firm.ID, devnet.GetFirmDirectory(c.Directory, firm.ID)); err != nil {
				return fmt.Errorf("publish the encryption key of firm %d: %w", firm.ID, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// The next command may read the keys from any validator.
	for _, url := range c.Manifest.ListURLs() {
		reader, err := client.New(client.Config{URLs: []string{url}, MinHeight: slices.Max(heights)})
		if err != nil {
			return err
		}
		_, err = reader.GetStatus(ctx)
		reader.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func publishEncryptionKey(ctx context.Context, config client.Config, firm protocol.FirmID, firmDirectory string) (height uint64, err error) {
	path := filepath.Join(keys.GetEncryptionDirectory(firmDirectory), "1.pem")
	key, err := keys.CreateEncryptionKey(path)
	if errors.Is(err, fs.ErrExist) {
		key, err = keys.ReadEncryptionKey(path)
	}
	if err != nil {
		return 0, err
	}
	config.Firm = firm
	if config.Signer, err = signers.Open(keys.GetSignerPath(firmDirectory, protocol.RoleAdministration)); err != nil {
		return 0, err
	}
	ledger, err := client.New(config)
	if err != nil {
		return 0, err
	}
	defer ledger.Close()
	payload := codec.Encode(&protocol.Administration{Actions: []protocol.Action{{Type: protocol.ActionSetEncryptionKey, EncryptionKey: keys.GetEncryptionPublicKey(key)}}})
	outcome, err := ledger.SendOperation(ctx, protocol.Operation{ID: client.NewTransferID(), Kind: protocol.OperationAdministration, Payload: payload})
	return outcome.Position.Height, err
}

// ensureRoutingTable gives account 0 of each firm a fictitious BIC, unless there is a table.
func (c *Cluster) ensureRoutingTable() error {
	lines := []string{routing.Header}
	for _, firm := range c.Genesis.State.Firms {
		lines = append(lines, fmt.Sprintf("bic,DV%02dUS00,%s,%s", firm.ID, devnet.Currency, protocol.NewAccountID(firm.ID, 0)))
	}
	return createUnlessExists(devnet.GetRoutingTablePath(c.Directory), strings.Join(lines, "\n"))
}

func createUnlessExists(path, text string) error {
	if err := keys.CreateFile(path, []byte(text+"\n"), keys.PublicMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// startConnector uses freeAddress only if the firm's connector has no address from an earlier run.
func (c *Cluster) startConnector(executable string, firm protocol.FirmID, freeAddress string) error {
	tokenPath, urlPath := devnet.GetConnectorPath(c.Directory, firm, "token"), devnet.GetConnectorPath(c.Directory, firm, "url")
	if err := errors.Join(tokens.EnsureFile(tokenPath), createUnlessExists(urlPath, "http://"+freeAddress)); err != nil {
		return err
	}
	data, err := os.ReadFile(urlPath)
	if err != nil {
		return err
	}
	url, urls := strings.TrimSpace(string(data)), c.Manifest.ListURLs()
	ownIndex := int(firm) % len(urls)
	command := []string{
		executable, "connector", "--devnet", c.Directory, "--firm", fmt.Sprint(firm), "--listen", strings.TrimPrefix(url, "http://"),
		"--node", strings.Join(slices.Concat(urls[ownIndex:], urls[:ownIndex]), ","), "--audit-dir", devnet.GetConnectorPath(c.Directory, firm, "audit"),
		"--connector-count", "1",
	}
	process, err := StartProcess(command, devnet.GetConnectorPath(c.Directory, firm, "log"))
	if err != nil {
		return err
	}
	c.Connectors = append(c.Connectors, process)
	c.Manifest.Connectors = append(c.Manifest.Connectors, devnet.ManifestConnector{URL: url, TokenFile: tokenPath, PID: process.PID(), Command: command})
	return nil
}

// waitForProcess returns once process answers the health check at path.
func waitForProcess(ctx context.Context, process *Process, url, path string) error {
	endpoint := client.Endpoint{URL: url, HTTPClient: client.NewHTTPClient(nil)}
	defer endpoint.HTTPClient.CloseIdleConnections()
	for endpoint.Get(ctx, path, nil, new(client.Health)) != nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-process.Exited:
			return fmt.Errorf("did not start (%s); the end of %s:\n%s", process.GetState(), process.LogPath, process.ReadLogTail(3))
		case <-time.After(pollInterval):
		}
	}
	return nil
}
