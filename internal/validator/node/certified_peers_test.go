package node_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// settleRotation adds a key set to the directory of validator id, and settles the rotation at validator 0.
func (s *syncTest) settleRotation(builder *ledgertest.Builder, id protocol.ValidatorID, isEndorsed bool) protocol.ValidatorKeys {
	directory, oldKey := s.GetConfig(id).KeyDirectory, s.Secrets.Validators[id].Public().Signing
	secret, file, err := keys.GenerateRegistration(rand.NewChaCha8([32]byte{byte(id), 0xff}), s.Secrets.Genesis.Parameters.NetworkName, oldKey)
	require.NoError(s.t, err)
	require.Value(keys.WriteValidator(directory, secret))
	if isEndorsed {
		require.Value(keys.WriteEndorsements(directory, file.Keys))
	}
	transaction := builder.BuildAdministration(protocol.FirmID(id), protocol.Action{
		Type: protocol.ActionReplaceValidatorKeys, Validator: id, Keys: file.Keys, Rotation: file.FindRotation(oldKey),
	})
	require.NoError(s.t, transaction.Sign(s.Network, signature.NewSigner(s.Secrets.Firms[id].Administration)))
	require.NoError(s.t, s.Endpoints[0].Submit(s.t.Context(), [][]byte{transaction.Encoded}, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
		if outcome.Status != client.StatusSettled {
			s.t.Errorf("the rotation has outcome %+v, expected settled", outcome)
		}
	}))
	return file.Keys
}

// rotateKeys replaces the keys of validator id, and restarts it with only the new ones after the boundary.
func (s *syncTest) rotateKeys(builder *ledgertest.Builder, id protocol.ValidatorID, isEndorsed bool) protocol.ValidatorKeys {
	oldPaths := require.Value(filepath.Glob(filepath.Join(s.GetConfig(id).KeyDirectory, "validator-*.key")))
	newKeys := s.settleRotation(builder, id, isEndorsed)
	height := s.GetStatus(0).Height
	s.waitUntil("the boundary", func() bool { return s.GetStatus(id).Height > height+2*shortEpochRounds })
	require.NoError(s.t, os.Remove(oldPaths[0]))
	s.Restart(id, nil)
	s.waitUntil("the restart", func() bool { return s.GetStatus(id).Height > 0 })
	return newKeys
}

func TestValidatorThatMissedRotationsWithoutEndorsementsRejoins(t *testing.T) {
	t.Parallel()
	for _, minCheckpointLead := range []uint64{2 * shortEpochRounds, 1000} {
		t.Run(fmt.Sprint("checkpoint lead ", minCheckpointLead), func(t *testing.T) {
			const failed protocol.ValidatorID = 2
			spec := devnet.NewSpec(4)
			spec.Parameters.EpochRounds = shortEpochRounds
			nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
				s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
				builder.SetSeed(1)
				s.Kill(syncingValidator)
				for id := range failed {
					s.rotateKeys(&builder, id, false)
				}
				s.Kill(failed)
				height, startTime := s.GetStatus(0).Height, time.Now()
				s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) { options.MinCheckpointLead = minCheckpointLead })
				s.waitUntil("the ledger advances", func() bool { return s.GetStatus(syncingValidator).Height > height+1 })
				if elapsed := time.Since(startTime); elapsed > time.Minute {
					t.Errorf("the ledger advanced %v after the restart, expected at most 1m", elapsed)
				}
			})
		})
	}
}

func TestRunningValidatorThatMissedItsOwnRotationRejoins(t *testing.T) {
	t.Parallel()
	const rotated protocol.ValidatorID = 3
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
		builder.SetSeed(1)
		s.Isolate(rotated)
		time.Sleep(2 * time.Second)
		s.settleRotation(&builder, rotated, true)
		rotationHeight := s.GetStatus(0).Height
		s.waitUntil("the boundary", func() bool { return s.GetStatus(0).Height > rotationHeight+2*shortEpochRounds })
		s.Kill(2)
		time.Sleep(12 * time.Second)
		height := s.GetStatus(0).Height
		s.Isolate()
		time.Sleep(30 * time.Second)
		if actual := s.GetStatus(rotated).Height; actual <= height+1 {
			t.Errorf("the rotated validator is at height %d 30 s after the partition, expected over %d", actual, height+1)
		}
	})
}

// A session would tell the removed validator that its peers hear it, and so that its head is the latest.
func TestRemovedValidatorIsNotReadyDuringALaterHalt(t *testing.T) {
	t.Parallel()
	for _, missesRemoval := range []bool{false, true} {
		const removed protocol.ValidatorID = 4
		spec := devnet.NewSpec(5)
		spec.Parameters.EpochRounds = shortEpochRounds
		nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
			s := newSyncTest(t, c)
			if missesRemoval {
				s.Isolate(removed)
			}
			s.settleProposal(protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionRemoveValidator, Validator: removed}}})
			time.Sleep(5 * shortEpochRounds * nodetest.RoundInterval)
			s.Kill(2)
			s.Kill(3)
			s.Isolate()
			for range 100 {
				time.Sleep(500 * time.Millisecond)
				if !hasCause(t, c, removed, "This validator is not current") {
					t.Fatalf("missesRemoval=%t: the removed validator counts as current", missesRemoval)
				}
			}
		})
	}
}
