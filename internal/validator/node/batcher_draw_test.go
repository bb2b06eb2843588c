package node_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// seedRecorder stores the Seed messages that one validator receives or broadcasts.
type seedRecorder struct {
	transport.Messenger
	seedsByEpoch sync.Map
}

func (r *seedRecorder) recordSeed(channel transport.Channel, data []byte) {
	if channel != transport.Consensus {
		return
	}
	if seed, isSeed := require.Value(consensus.DecodeMessage(data)).(*consensus.Seed); isSeed {
		r.seedsByEpoch.Store(seed.Epoch, seed.Signature)
	}
}

func (r *seedRecorder) Handle(channel transport.Channel, handler transport.Handler) {
	r.Messenger.Handle(channel, func(from protocol.ValidatorID, data []byte) {
		r.recordSeed(channel, data)
		handler(from, data)
	})
}

func (r *seedRecorder) Broadcast(channel transport.Channel, data []byte) {
	r.recordSeed(channel, data)
	r.Messenger.Broadcast(channel, data)
}

// searchTicketKey returns the seed of a VRF key whose ticket for draw has a rank below maxRank, and the number of keys tried.
func searchTicketKey(network protocol.Network, id protocol.ValidatorID, stakeShare, maxRank float64, draw sortition.Draw, random io.Reader) ([]byte, int) {
	keySeed := make([]byte, ed25519.SeedSize)
	for attemptCount := 1; ; attemptCount++ {
		_, _ = io.ReadFull(random, keySeed)
		_, result := sortition.Prove(network, ed25519.NewKeyFromSeed(keySeed), id, draw)
		if uniform := (float64(binary.BigEndian.Uint64(result[:])>>11) + 1) / (1 << 53); -math.Log(uniform)/stakeShare < maxRank {
			return keySeed, attemptCount
		}
	}
}

// The seed of epoch e-1 is broadcast in the middle of epoch e-2, and the keys of epoch e can change until the end of epoch e-2.
// An election on that seed let a validator choose its term. A proposer's draw uses a seed that follows its keys.
func TestKeySearchDoesNotMakeAValidatorTheBatcher(t *testing.T) {
	t.Parallel()
	const (
		epochRounds, termBlockCount, trialCount = 24, 4, 3
		grindingID                              = protocol.ValidatorID(4)
		stakeShare, maxRank                     = 0.01, 0.02
	)
	spec, recorder := devnet.NewSpec(5), new(seedRecorder)
	spec.Parameters.EpochRounds = epochRounds
	for index, stake := range []uint64{2475, 2475, 2475, 2475, 100} {
		spec.Validators[index].Stake = stake
	}
	nodetest.RunSpec(t, spec, func(id protocol.ValidatorID, options *node.Options) {
		if id == grindingID {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				recorder.Messenger = inner
				return recorder
			}
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		waitForHeight := func(height uint64) {
			for c.GetStatus(0).Height < height {
				time.Sleep(20 * time.Millisecond)
			}
		}
		countSentBatches := func() (ownCount, totalCount float64) {
			for _, id := range c.ListValidators() {
				totalCount += c.ReadMetric(id, `dovetail_mempool_batches_total{event="sent"}`)
			}
			return c.ReadMetric(grindingID, `dovetail_mempool_batches_total{event="sent"}`), totalCount
		}
		random, signingKey, proposedCount := rand.NewChaCha8([32]byte{1}), c.Secrets.Validators[grindingID].Public().Signing, 0
		for trial := range uint64(trialCount) {
			rotationEpoch := 3 * trial
			waitForHeight(spec.Parameters.GetSeedHeight(rotationEpoch) + 2)
			seed, isKnown := recorder.seedsByEpoch.Load(rotationEpoch + 1)
			if !isKnown {
				t.Fatalf("the seed of epoch %d was not received in epoch %d", rotationEpoch+1, rotationEpoch)
			}
			term := (rotationEpoch+2)*epochRounds/termBlockCount + 1
			draw := sortition.Draw{RoundSeed: c.Network.DeriveRoundSeed(seed.(protocol.BLSSignature), term), Role: sortition.RoleBatcher}
			keySeed, attemptCount := searchTicketKey(c.Network, grindingID, stakeShare, maxRank, draw, random)

			// GenerateRegistration reads the seed of the signing key, and then that of the VRF key.
			source := io.MultiReader(io.LimitReader(random, ed25519.SeedSize), bytes.NewReader(keySeed), random)
			secrets, file, err := keys.GenerateRegistration(source, spec.Parameters.NetworkName, signingKey)
			require.NoError(t, err)
			require.Value(keys.WriteValidator(c.GetConfig(grindingID).KeyDirectory, secrets))
			signingKey = file.Keys.Signing
			action := protocol.Action{Type: protocol.ActionReplaceValidatorKeys, Validator: grindingID, Keys: file.Keys, Rotation: &file.Rotations[0].Proof}
			rotation := &protocol.Transaction{Firm: protocol.FirmID(grindingID), Expiry: math.MaxInt64, Operation: &protocol.Operation{
				ID: protocol.TransferID{0xfe, byte(trial)}, Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}}),
			}}
			require.NoError(t, rotation.Sign(c.Network, signature.NewSigner(c.Secrets.Firms[grindingID].Administration)))
			require.NoError(t, c.Endpoints[0].Submit(t.Context(), [][]byte{rotation.Encoded}, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
				if outcome.Status != client.StatusSettled || spec.Parameters.GetEpoch(outcome.Position.Height) != rotationEpoch {
					t.Fatalf("the rotation has outcome %+v, expected settled in epoch %d", outcome, rotationEpoch)
				}
			}))

			waitForHeight(term * termBlockCount)
			time.Sleep(time.Second)
			ownBefore, totalBefore := countSentBatches()
			waitForPayments := c.StartLoad(nodetest.Load{Duration: 6 * time.Second, Validators: c.ListValidators(grindingID)})
			time.Sleep(6 * time.Second)
			ownAfter, totalAfter := countSentBatches()
			nodetest.RequireSettled(t, waitForPayments())
			// The proposers of the head and of the two blocks before it act as batchers.
			countBefore := proposedCount
			for height := term*termBlockCount - 2; height <= c.GetStatus(0).Height; height++ {
				if c.GetBlock(0, height).Header.Proposer == grindingID {
					proposedCount++
				}
			}
			if totalAfter == totalBefore || (ownAfter > ownBefore && proposedCount == countBefore) {
				t.Errorf("in term %d, after %d keys, validator %d built %.0f of %.0f batches and proposed no block", term, attemptCount, grindingID, ownAfter-ownBefore, totalAfter-totalBefore)
			}
		}
		// By chance, 5 of about 24 blocks have a probability of 4 in a million.
		if proposedCount >= 5 {
			t.Errorf("a validator with %.0f%% of stake proposed %d blocks in the %d terms that it chose", 100*stakeShare, proposedCount, trialCount)
		}
	})
}
