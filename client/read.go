package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// responseAllowance is the time, beyond any requested wait, that a validator has for a response.
const responseAllowance = time.Second

// getJSON reads path with failover. getHeight, unless nil, returns the height that the response showed.
func getJSON[T any](ctx context.Context, c *Client, path string, query url.Values, getHeight func(*T) uint64) (*T, error) {
	return readJSON(ctx, read{client: c, path: path, query: query}, getHeight)
}

// getStreamedJSON is getJSON for a response that can take any time, because its length follows the ledger's history.
func getStreamedJSON[T any](ctx context.Context, c *Client, path string, query url.Values, getHeight func(*T) uint64) (*T, error) {
	return readJSON(ctx, read{client: c, path: path, query: query, isStreamed: true}, getHeight)
}

func readJSON[T any](ctx context.Context, request read, getHeight func(*T) uint64) (*T, error) {
	if request.query == nil {
		request.query = url.Values{}
	}
	c := request.client
	var result *T
	request.mediaType, request.consume = MediaTypeJSON, func(response *http.Response) error {
		result = new(T)
		return decodeResponse(response, request.path, result)
	}
	err := request.run(ctx)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		c.observeHeight(problem.Height)
		c.observeLedgerTime(problem.LedgerTime)
	}
	if err != nil {
		return nil, err
	}
	if getHeight != nil {
		c.observeHeight(getHeight(result))
	}
	return result, nil
}

// GetStatus returns a validator's head.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return getJSON(ctx, c, "/v1/status", nil, func(status *Status) uint64 {
		c.observeLedgerTime(status.LedgerTime)
		return status.Height
	})
}

// GetDiagnosis returns a validator's view of itself and its peers, also while it is catching up.
func (c *Client) GetDiagnosis(ctx context.Context) (*Diagnosis, error) {
	return getJSON[Diagnosis](ctx, c, "/v1/diagnosis", nil, nil)
}

// GetGenesis returns the public genesis, which has no State. If Config.Network is set, it has that hash.
func (c *Client) GetGenesis(ctx context.Context) (*protocol.Genesis, error) {
	genesis, err := getJSON[protocol.Genesis](ctx, c, "/v1/genesis", nil, nil)
	if err == nil && c.config.Network != (protocol.Network{}) && genesis.Hash() != c.config.Network {
		return nil, fmt.Errorf("validator returned a genesis with hash %s, expected %s", genesis.Hash(), c.config.Network)
	}
	return genesis, err
}

// GetAccount returns an account's current state.
func (c *Client) GetAccount(ctx context.Context, id protocol.AccountID) (*Account, error) {
	return getJSON(ctx, c, "/v1/accounts/"+id.String(), nil, func(account *Account) uint64 { return account.Height })
}

func formatTransferPath(key protocol.TransferKey) string {
	return fmt.Sprintf("/v1/transfers/%d/%s", key.Firm, key.ID)
}

// GetTransfer returns the state of a transfer or operation. An ID with no position is CodeNotFound,
// which does not rule out a later position. It is StatusExpired instead if this client signed the ID
// and ledger time exceeds the latest expiry that it signed for it. Another firm's ID is CodeForbidden unless it
// has an account of this firm and was not rejected.
func (c *Client) GetTransfer(ctx context.Context, key protocol.TransferKey) (*TransferRecord, error) {
	record, err := getJSON(ctx, c, formatTransferPath(key), nil, func(record *TransferRecord) uint64 {
		return max(record.Height, record.Position.Height)
	})
	absent := TransferRecord{Firm: key.Firm, ID: key.ID, Status: StatusExpired}
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Code == CodeNotFound {
		absent.Height, absent.LedgerTime = problem.Height, problem.LedgerTime
	} else if err == nil && record.Status == StatusPending {
		absent.Height, absent.LedgerTime = record.Height, record.LedgerTime
	}
	c.mutex.Lock()
	isExpired := c.hasExpired(key, absent.LedgerTime)
	c.mutex.Unlock()
	if isExpired {
		record, err = cmp.Or(c.findPositionElsewhere(ctx, key), &absent), nil
	}
	if err == nil {
		c.recordReturnedRecord(record)
	}
	return record, err
}

// findPositionElsewhere asks the validator after the preferred one, and returns nil unless that has a position for key. See
// attempt.needsExpiryConfirmation.
func (c *Client) findPositionElsewhere(ctx context.Context, key protocol.TransferKey) *TransferRecord {
	if len(c.endpoints) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	record, other := new(TransferRecord), &c.endpoints[(int(c.preferred.Load())+1)%len(c.endpoints)]
	if other.Get(ctx, formatTransferPath(key), nil, record) != nil || record.Position.Height == 0 {
		return nil
	}
	return record
}

// GetReceipt returns the proof of a transfer's position and result. Package verify checks it.
func (c *Client) GetReceipt(ctx context.Context, key protocol.TransferKey) (*protocol.Receipt, error) {
	return c.readReceipt(ctx, formatTransferPath(key))
}

func (c *Client) readReceipt(ctx context.Context, entryPath string) (*protocol.Receipt, error) {
	return getStreamedJSON(ctx, c, entryPath+"/receipt", nil, func(receipt *protocol.Receipt) uint64 {
		return receipt.Block.Header.Height
	})
}

// GetHistoryProof returns the value of Receipt.History for a receipt of the block at height, and a verifier whose
// trusted block has trustedHeight.
func (c *Client) GetHistoryProof(ctx context.Context, height, trustedHeight uint64) (*protocol.HistoryProof, error) {
	query := url.Values{}
	setUint(query, "checkpoint", trustedHeight)
	return getJSON(ctx, c, fmt.Sprintf("/v1/blocks/%d/history-proof", height), query, func(proof *protocol.HistoryProof) uint64 { return proof.CheckpointHeight })
}

// GetBlock returns the certified header at height.
func (c *Client) GetBlock(ctx context.Context, height uint64) (*Block, error) {
	return getJSON(ctx, c, fmt.Sprintf("/v1/blocks/%d", height), nil, func(block *Block) uint64 { return block.Height })
}

// GetBlocks returns up to limit consecutive blocks that start at height from, and none if from is above
// the head. A limit of 0 selects the default.
func (c *Client) GetBlocks(ctx context.Context, from uint64, limit int) ([]Block, error) {
	query := url.Values{}
	setUint(query, "from", from)
	setUint(query, "limit", uint64(min(limit, MaxPageLength)))
	page, err := getJSON[BlockPage](ctx, c, "/v1/blocks", query, nil)
	if err != nil {
		return nil, err
	}
	if len(page.Blocks) > 0 {
		c.observeHeight(page.Blocks[len(page.Blocks)-1].Height)
	}
	return page.Blocks, nil
}

// GetSnapshot returns the stake snapshot of epoch.
func (c *Client) GetSnapshot(ctx context.Context, epoch uint64) (*protocol.Snapshot, error) {
	response, err := getJSON[EpochSnapshot](ctx, c, fmt.Sprintf("/v1/epochs/%d/snapshot", epoch), nil, nil)
	if err != nil {
		return nil, err
	}
	if response.Snapshot == nil {
		return nil, fmt.Errorf("response for epoch %d has no snapshot", epoch)
	}
	return response.Snapshot, nil
}

// GetHandoffs returns the handoffs of up to limit consecutive complete epochs that start at fromEpoch. The result ends
// before a block that the validator cannot read now.
func (c *Client) GetHandoffs(ctx context.Context, fromEpoch uint64, limit int) ([]protocol.Handoff, error) {
	query := url.Values{}
	setUint(query, "from_epoch", fromEpoch)
	setUint(query, "limit", uint64(min(limit, MaxPageLength)))
	page, err := getStreamedJSON[HandoffPage](ctx, c, "/v1/handoffs", query, nil)
	if err != nil {
		return nil, err
	}
	if len(page.Handoffs) > 0 {
		c.observeHeight(page.Handoffs[len(page.Handoffs)-1].Header.Height)
	}
	return page.Handoffs, nil
}

// GetRegistry returns the firms, their keys and the validators.
func (c *Client) GetRegistry(ctx context.Context) (*Registry, error) {
	return getJSON(ctx, c, "/v1/registry", nil, func(registry *Registry) uint64 { return registry.Height })
}

// GetEvidence returns the proofs of equivocation that a validator holds.
func (c *Client) GetEvidence(ctx context.Context) ([]Evidence, error) {
	list, err := getJSON[EvidenceList](ctx, c, "/v1/evidence", nil, nil)
	if err != nil {
		return nil, err
	}
	return list.Evidence, nil
}
