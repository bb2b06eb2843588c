package recall

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Client sends and reads the recalls of one firm. It is safe for concurrent use.
type Client struct {
	ledger  *client.Client
	network protocol.Network
	firm    protocol.FirmID
	opener  *envelope.Opener
}

// NewClient reads the firm's private encryption keys, which are the *.pem files of keyDirectory. To send, ledger must sign for firm.
func NewClient(ledger *client.Client, network protocol.Network, firm protocol.FirmID, keyDirectory string) (*Client, error) {
	privateKeys, err := keys.ReadEncryptionKeys(keyDirectory)
	if err != nil {
		return nil, err
	}
	if len(privateKeys) == 0 {
		return nil, fmt.Errorf("directory %q has no encryption key of firm %d", keyDirectory, firm)
	}
	return &Client{ledger: ledger, network: network, firm: firm, opener: envelope.NewOpener(network, privateKeys)}, nil
}

// readOriginal returns the record that CheckOriginal takes.
func (c *Client) readOriginal(ctx context.Context, key protocol.TransferKey) (*client.TransferRecord, error) {
	record, err := c.ledger.GetTransfer(ctx, key)
	if code := client.GetCode(err); code == client.CodeNotFound || code == client.CodeForbidden {
		return nil, nil
	}
	if err != nil || !record.Status.HasEnding() {
		return record, err
	}
	ending, err := c.ledger.GetEnding(ctx, key, 0)
	if client.GetCode(err) == client.CodeNotFound {
		return record, nil
	} else if err != nil {
		return nil, err
	}
	record.Status, record.Result, record.Position, record.Transfer.Amount = ending.Status, ending.Result, ending.Position, ending.Transfer.Amount
	return record, nil
}

// Send encrypts content to the payment's other firm, and is otherwise client.Client.Send. Sending an ID again with the same content returns
// its first outcome. The error may also be one of CheckOriginal.
func (c *Client) Send(ctx context.Context, id protocol.TransferID, content Content) (client.Outcome, error) {
	if err := errors.Join(content.Validate(), content.CheckSender(c.firm)); err != nil {
		return client.Outcome{}, err
	}
	original, err := c.readOriginal(ctx, content.GetOriginalKey())
	if err != nil {
		return client.Outcome{}, fmt.Errorf("read the original: %w", err)
	}
	if err := CheckOriginal(c.firm, content.GetOriginalKey(), original); err != nil {
		return client.Outcome{}, err
	}
	message, plaintext := protocol.NewMessage(id, c.firm, content.GetRecipient(original.Transfer), nil), codec.Encode(&content)
	sealer, err := c.newSealer(ctx, message.Credit.Firm())
	if err != nil {
		return client.Outcome{}, err
	}
	message.Reference = sealer.Seal(message, plaintext)
	outcome, err := c.ledger.Send(ctx, message)
	if outcome.Code != client.CodeIDConflict {
		return outcome, err
	}
	// Each attempt has another ciphertext.
	first, readErr := c.readFirstOutcome(ctx, outcome.Key(), plaintext)
	switch {
	case readErr != nil:
		return client.Outcome{Firm: c.firm, ID: id, Status: client.StatusPending}, fmt.Errorf("%w: compare with the first attempt: %w", client.ErrOutcomeUnknown, readErr)
	case first == nil:
		return outcome, err
	case !first.Status.HasEffect():
		return *first, &client.OutcomeError{Outcome: *first}
	}
	return *first, nil
}

func (c *Client) newSealer(ctx context.Context, recipient protocol.FirmID) (*envelope.Sealer, error) {
	registry, err := c.ledger.GetRegistry(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the published encryption keys: %w", err)
	}
	var publishedKeys [2]protocol.PublicKey
	for side, firm := range []protocol.FirmID{c.firm, recipient} {
		index := slices.IndexFunc(registry.Firms, func(member client.RegistryFirm) bool { return member.ID == firm })
		if index < 0 || registry.Firms[index].EncryptionKey == (protocol.PublicKey{}) {
			return nil, fmt.Errorf("firm %d is no member, or has published no encryption key with 'dovetail firm set-encryption-key'", firm)
		}
		publishedKeys[side] = registry.Firms[index].EncryptionKey
	}
	if !c.opener.HasKey(publishedKeys[0]) {
		return nil, fmt.Errorf("the key directory lacks firm %d's published encryption key %s", c.firm, publishedKeys[0])
	}
	return envelope.NewSealer(c.network, publishedKeys[0], publishedKeys[1])
}

// readFirstOutcome returns nil if the entry with key is no message with plaintext.
func (c *Client) readFirstOutcome(ctx context.Context, key protocol.TransferKey, plaintext []byte) (*client.Outcome, error) {
	record, err := c.ledger.GetTransfer(ctx, key)
	switch {
	case err != nil:
		return nil, err
	case record.Status == client.StatusPending:
		return nil, errors.New("this validator does not have it yet")
	case record.Transfer == nil || record.Transfer.Kind != protocol.TransferMessage:
		return nil, nil
	}
	if first, err := c.opener.Open(*record.Transfer); errors.Is(err, envelope.ErrUnknownKey) {
		return nil, err
	} else if !bytes.Equal(first, plaintext) {
		return nil, nil
	}
	return &client.Outcome{Firm: key.Firm, ID: key.ID, Status: record.Status, Result: record.Result, Position: record.Position}, nil
}

// Message is a delivered message from or to the firm.
type Message struct {
	ID        protocol.TransferID `json:"id"`
	Sender    protocol.FirmID     `json:"sender_firm"`
	Recipient protocol.FirmID     `json:"recipient_firm"`
	Position  protocol.Position   `json:"position"`
	Timestamp protocol.Time       `json:"timestamp_ms"`
	// Fault says why the message is unreadable, or is about no payment between the two firms. The fields below are then zero.
	Fault string `json:"fault,omitzero"`
	// IsUnchecked means that the Fault is an outage of the validator's archive, so a later read may give the content.
	IsUnchecked bool `json:"unchecked,omitzero"`
	*Content
	// Original has the payment's current status, and a post's amount. ReturnedAmount is the current sum of its returns.
	Original       *client.TransferRecord `json:"original,omitzero"`
	ReturnedAmount protocol.Amount        `json:"returned_amount,omitzero"`
}

// maxConcurrentReads bounds the originals that ReadPage reads at once.
const maxConcurrentReads = 8

// ReadPage decrypts a page of client.Client.GetMessages or FollowMessages, and checks each link. Only a failed read of recent data
// is an error, so that no sender can stop the feed.
func (c *Client) ReadPage(ctx context.Context, page *client.MessagePage) ([]Message, error) {
	messages, reads := make([]Message, len(page.Transfers)), permits.NewPool(maxConcurrentReads, maxConcurrentReads)
	group, ctx := errgroup.WithContext(permits.WithOutageDetection(ctx))
	group.SetLimit(maxConcurrentReads)
	for index, record := range page.Transfers {
		group.Go(func() (err error) {
			transfer := record.Transfer
			unread := Message{ID: record.ID, Sender: transfer.Debit.Firm(), Recipient: transfer.Credit.Firm(), Position: record.Position, Timestamp: record.Timestamp}
			messages[index], err = permits.Read(ctx, reads, func(ctx context.Context) (Message, error) { return c.readMessage(ctx, unread, transfer) })
			if errors.Is(err, permits.ErrArchiveOutage) {
				unread.Fault, unread.IsUnchecked = err.Error(), true
				messages[index], err = unread, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return messages, nil
}

// readMessage returns message with the content or the fault of transfer.
func (c *Client) readMessage(ctx context.Context, message Message, transfer *protocol.Transfer) (Message, error) {
	var content *Content
	var original *client.TransferRecord
	plaintext, fault := c.opener.Open(*transfer)
	if fault == nil {
		content, fault = DecodeContent(plaintext)
	}
	if fault == nil {
		fault = content.CheckFirms(transfer)
	}
	if fault == nil {
		var err error
		if original, err = c.readOriginal(ctx, content.GetOriginalKey()); err != nil {
			return message, fmt.Errorf("read the original of message %s: %w", message.ID, err)
		}
		fault = content.CheckLink(c.firm, transfer, original)
	}
	if fault != nil {
		message.Fault = fault.Error()
		return message, nil //nolint:nilerr // The fault is the sender's.
	}
	returned, err := c.ledger.GetReturnedAmount(ctx, content.GetOriginalKey())
	if err != nil {
		return message, fmt.Errorf("read the returns of payment %s: %w", content.OriginalID, err)
	}
	message.Content, message.Original, message.ReturnedAmount = content, original, returned.Amount
	return message, nil
}
