package byzantine

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// withholdsData reports whether a behavior drops an outgoing message of the Data or Fetch channel.
func (a *Attacker) withholdsData(channel transport.Channel, data []byte) bool {
	dropsRelay, censors := a.hasBehavior(scenario.BehaviorDropRelay), a.hasBehavior(scenario.BehaviorCensor)
	if channel == transport.Fetch {
		// Only a chunk of a served object is this long.
		return a.countIf(dropsRelay && len(data) > transport.MaxPayload/2, counters.DroppedRelays)
	}
	if channel != transport.Data || !dropsRelay && !censors {
		return false
	}
	decoder := dataplane.Decoder{ParseTransaction: func([]byte) (*dataplane.Transaction, error) { return nil, nil }}
	message, err := decoder.Decode(data)
	shard, isShard := message.(*dataplane.ShardMessage)
	if err != nil || !isShard || shard.Batcher == a.config.Self {
		return false
	}
	isCensored := slices.ContainsFunc(a.config.Snapshot.Validators, func(v protocol.Validator) bool { return v.ID == shard.Batcher && v.Firm == censoredFirm })
	return a.countIf(dropsRelay, counters.DroppedRelays) || a.countIf(isCensored, counters.CensoredItems)
}

// censorForward returns a received message of the Data channel without the censored firm's transactions.
func (a *Attacker) censorForward(data []byte) []byte {
	decoder := dataplane.Decoder{ParseTransaction: func(encoded []byte) (*dataplane.Transaction, error) {
		body, err := protocol.ParseTransaction(a.config.Network, encoded)
		return &dataplane.Transaction{Body: body}, err
	}}
	message, err := decoder.Decode(data)
	forward, isForward := message.(*dataplane.Forward)
	if err != nil || !isForward {
		return data
	}
	forward.Transactions = slices.DeleteFunc(forward.Transactions, func(transaction *dataplane.Transaction) bool {
		return a.countIf(transaction.Body.Firm == censoredFirm, counters.CensoredItems)
	})
	return dataplane.AppendMessage(nil, forward)
}

// WrapBatchSource makes the validator's proposals omit each batch with a transaction of the censored firm.
func (a *Attacker) WrapBatchSource(inner node.BatchSource) node.BatchSource {
	return censoringSource{inner, a}
}

type censoringSource struct {
	node.BatchSource
	attacker *Attacker
}

func (s censoringSource) SelectBatches(ancestors ...protocol.Manifest) protocol.Manifest {
	manifest := s.BatchSource.SelectBatches(ancestors...)
	if !s.attacker.hasBehavior(scenario.BehaviorCensor) {
		return manifest
	}
	return slices.DeleteFunc(manifest, func(hash protocol.Hash) bool {
		batch, err := protocol.ParseBatch(s.attacker.config.Network, s.ReadBatch(hash))
		isCensored := err != nil || slices.ContainsFunc(batch.Transactions, func(transaction protocol.Transaction) bool { return transaction.Firm == censoredFirm })
		return s.attacker.countIf(isCensored, counters.CensoredItems)
	})
}
