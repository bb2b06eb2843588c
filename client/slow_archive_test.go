package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// slowArchiveFS delays each read of an object in directory by roundTrip.
type slowArchiveFS struct {
	vfs.OS
	directory string
	roundTrip atomic.Int64
}

func (s *slowArchiveFS) Open(path string) (vfs.File, error) {
	if strings.HasPrefix(path, s.directory) {
		time.Sleep(time.Duration(s.roundTrip.Load()))
	}
	return s.OS.Open(path)
}

func TestEveryLongReadCompletesWithASlowArchive(t *testing.T) {
	require.SkipInShortMode(t)
	const blockCount, roundTrip = 200, 300 * time.Millisecond
	spec := devnet.NewSpec(1)
	spec.Parameters.EpochRounds, spec.Accounts[0].Count = 16, 1+blockCount
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		ctx, disk, keyFile := t.Context(), &slowArchiveFS{directory: t.TempDir()}, filepath.Join(t.TempDir(), "key")
		require.NoError(t, os.WriteFile(keyFile, []byte(strings.Repeat("5a", 32)), 0o600))
		c.GetConfig(0).Archive = &archive.Config{Directory: disk.directory, KeyFile: keyFile, LocalBlocks: 16}
		// Virtual time stands still while the validator stops, so no read may be asleep then.
		endDelays := func() {
			disk.roundTrip.Store(0)
			time.Sleep(3 * roundTrip)
		}
		defer endDelays()
		// restartValidator empties the cache of archived objects.
		restartValidator := func(delay time.Duration) *client.Client {
			endDelays()
			c.Kill(0)
			c.Restart(0, func(_ protocol.ValidatorID, options *node.Options) { options.FS = disk })
			time.Sleep(3 * nodetest.RoundInterval)
			disk.roundTrip.Store(int64(delay))
			return require.Value(client.New(client.Config{
				URLs: []string{c.Endpoints[0].URL}, HTTPClient: c.Endpoints[0].HTTPClient, Network: c.Network, Signer: c.Secrets.Firms[0].Payment, ReadAttempts: 1,
			}))
		}
		ledger, debit := restartValidator(0), protocol.NewAccountID(0, 0)
		var ids []protocol.TransferID
		var lastHeight uint64
		for index := range uint64(blockCount) {
			paid := protocol.Transfer{ID: client.NewTransferID(), Debit: debit, Credit: protocol.NewAccountID(0, 1+index), Currency: testTransfer.Currency, Amount: 1}
			rejected := paid
			rejected.ID, rejected.Amount = client.NewTransferID(), 1e12
			lastHeight = require.Value(ledger.SendAll(ctx, []protocol.Transfer{paid, rejected}, nil))[0].Position.Height
			ids = append(ids, paid.ID)
		}
		// The balances at lastHeight need the archive only if a later movement is archived.
		later := protocol.Transfer{ID: client.NewTransferID(), Debit: debit + 1, Credit: debit + 2, Currency: testTransfer.Currency, Amount: 1}
		for height := require.Value(ledger.Send(ctx, later)).Position.Height; c.ReadMetric(0, "dovetail_history_floor_height") < float64(height); {
			time.Sleep(nodetest.RoundInterval)
		}
		for name, countElements := range map[string]func() (int, error){
			"rejections": func() (count int, err error) {
				for page := (&client.RejectionPage{Checkpoint: client.Checkpoint{HasMore: true}}); page.HasMore; count += len(page.Transfers) {
					if page, err = ledger.ListRejections(ctx, 0, client.ListQuery{Cursor: page.Next}); err != nil {
						return count, err
					}
				}
				return count, nil
			},
			"blocks": func() (count int, err error) {
				for blocks := []client.Block(nil); count < blockCount && err == nil; count += len(blocks) {
					blocks, err = ledger.GetBlocks(ctx, uint64(1+count), blockCount-count)
				}
				return count, err
			},
			"CSV statement": func() (int, error) {
				var output bytes.Buffer
				err := ledger.WriteStatement(ctx, client.StatementQuery{Account: debit}, client.MediaTypeCSV, &output)
				return strings.Count(output.String(), "\ndebit,"), err
			},
			"JSON statement": func() (int, error) {
				statement, err := ledger.GetStatement(ctx, client.StatementQuery{Account: debit})
				if err != nil {
					return 0, err
				}
				return len(statement.Entries), nil
			},
			"lookup": func() (int, error) {
				response, err := ledger.LookUpTransfers(ctx, 0, ids)
				if err != nil {
					return 0, err
				}
				return len(response.Transfers), nil
			},
			"report": func() (count int, err error) {
				report, err := ledger.GetReport(ctx, client.ReportQuery{FromHeight: lastHeight + 1, ToHeight: lastHeight})
				if err != nil {
					return 0, err
				}
				for _, account := range report.Accounts {
					count += max(0, int(account.ClosingBalance-spec.Accounts[0].Balance))
				}
				return count, nil
			},
		} {
			ledger = restartValidator(roundTrip)
			if count, err := countElements(); count != blockCount || err != nil {
				t.Errorf("%s: %d elements and error %v, expected %d", name, count, err, blockCount)
			}
		}
	})
}
