package mempool

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// disconnectedPeers is a Messenger and Fetcher with no peer behind it.
type disconnectedPeers struct{}

func (disconnectedPeers) Send(transport.Channel, protocol.ValidatorID, []byte) {}
func (disconnectedPeers) Broadcast(transport.Channel, []byte)                  {}
func (disconnectedPeers) Handle(transport.Channel, transport.Handler)          {}
func (disconnectedPeers) Serve(catchup.Kind, catchup.ServeFunc)                {}
func (disconnectedPeers) Fetch(context.Context, catchup.Request) ([]byte, error) {
	return nil, catchup.ErrUnavailable
}

// newFuzzedPool returns a scheduled batcher, and a valid transaction.
func newFuzzedPool(f *testing.F) (*Pool, *protocol.Transaction) {
	firmSigner, firmKey := deriveSigner("firm", 0)
	signer, key := deriveSigner("validator", 0)
	store := newFakeLedger([]protocol.PublicKey{firmKey})
	store.onAdd = func(batch *protocol.Batch) {
		if !signature.VerifyTransactions(testNetwork, batch.Transactions) {
			panic("the pool stored a batch with an invalid signature")
		}
	}
	p := New(Config{Network: testNetwork, RoundInterval: time.Second, Messenger: disconnectedPeers{}, Fetcher: disconnectedPeers{}, Ledger: store})
	f.Cleanup(p.Close)
	p.SetValidators(&protocol.Snapshot{Validators: []protocol.Validator{{Stake: 1000, Keys: protocol.ValidatorKeys{Signing: key}}, {ID: 1, Stake: 1}}}, 0, signer)
	return p, new(testCluster).signTransaction(firmSigner, 0, 200, 1)
}

func FuzzHandleMessage(f *testing.F) {
	p, transaction := newFuzzedPool(f)
	f.Add(appendForward(appendForward(nil, transaction.Encoded), corruptSignature(transaction).Encoded))
	f.Add([]byte{kindHeartbeat, 1})
	f.Add(codec.Encode(&advertisement{height: 1, hashes: []protocol.Hash{{1}, {2}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		p.mutex.Lock()
		p.peers[1].forwardsIgnoredUntil, p.peers[1].advertisementsIgnoredUntil = time.Time{}, time.Time{}
		p.mutex.Unlock()
		p.handleMessage(1, message)
		var decoded advertisement
		if codec.Decode(message, &decoded) == nil && !bytes.Equal(codec.Encode(&decoded), message) {
			t.Error("a decoded advertisement encodes to other bytes")
		}
	})
}

func FuzzReceiveBatch(f *testing.F) {
	p, transaction := newFuzzedPool(f)
	f.Add(protocol.EncodeBatch([][]byte{transaction.Encoded, transaction.Encoded}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		err := p.receiveBatch(bytes.Clone(encoded), origin{route: routeProposal})
		if isStored := p.config.Ledger.HasBatch(protocol.HashBatch(testNetwork, encoded)); isStored == errors.Is(err, ErrInvalidBatch) {
			t.Errorf("receiveBatch returned %v, and the batch is stored: %t", err, isStored)
		}
	})
}

func (disconnectedPeers) GetPacketCounts() transport.PacketCounts { return transport.PacketCounts{} }
