package mempool

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// advertisementInterval is slightly below idleTickInterval, so that every idle tick advertises.
	advertisementInterval = 240 * time.Millisecond
	minAdvertisementAge   = 500 * time.Millisecond
	// maxHeightDistance: further ahead, catch-up brings the batches; further behind, they are certified.
	maxHeightDistance = 2
	maxPulledPeers    = 8
	pullParallelism   = 4
)

// computeAdvertisementAge returns the age from which a peer without a batch has missed its broadcast.
func (p *Pool) computeAdvertisementAge() time.Duration {
	return max(minAdvertisementAge, 2*p.network.Spread)
}

// sendAdvertisement gossips a random subset of the listed batches to one random validator.
func (p *Pool) sendAdvertisement(now time.Time) {
	if now.Sub(p.lastAdvertisementTime) < advertisementInterval || len(p.snapshot.Validators) < 2 || !p.isMember {
		return
	}
	p.lastAdvertisementTime = now
	message, seenCount, minAge := advertisement{height: p.height}, 0, p.computeAdvertisementAge()
	for _, held := range p.batches.held {
		wasBroadcast := held.origin.route == routeBroadcast || held.origin.route == routeLocal
		if !held.isListed || wasBroadcast && now.Sub(held.arrivalTime) < minAge {
			continue
		}
		if seenCount++; seenCount <= maxAdvertisedHashes {
			message.hashes = append(message.hashes, held.hash)
		} else if index := rand.IntN(seenCount); index < maxAdvertisedHashes {
			message.hashes[index] = held.hash
		}
	}
	if seenCount == 0 {
		return
	}
	validators := p.snapshot.Validators
	to := validators[rand.IntN(len(validators)-1)].ID
	if to == p.self {
		to = validators[len(validators)-1].ID
	}
	p.config.Messenger.Send(transport.Data, to, codec.Encode(&message))
}

func (p *Pool) isWorthPulling(hash protocol.Hash) bool {
	return !p.batches.isKnown(hash) && !p.batches.discarded.has(hash) && p.waits[hash] == nil
}

func (p *Pool) handleAdvertisement(from protocol.ValidatorID, encoded []byte, now time.Time) {
	var message advertisement
	if codec.Decode(encoded, &message) != nil {
		return
	}
	advertiser := p.peers[from]
	if max(message.height, p.height)-min(message.height, p.height) > maxHeightDistance ||
		advertiser.isBeingPulled || now.Before(advertiser.advertisementsIgnoredUntil) || p.pullCount >= maxPulledPeers {
		return
	}
	hashes := slices.DeleteFunc(message.hashes, func(hash protocol.Hash) bool { return !p.isWorthPulling(hash) })
	if len(hashes) == 0 {
		return
	}
	advertiser.isBeingPulled = true
	p.pullCount++
	p.goroutines.Go(func() {
		var workers sync.WaitGroup
		for part := range slices.Chunk(hashes, (len(hashes)+pullParallelism-1)/pullParallelism) {
			workers.Go(func() {
				for _, hash := range part {
					if !p.pullBatch(from, advertiser, hash) {
						return
					}
				}
			})
		}
		workers.Wait()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		advertiser.isBeingPulled = false
		p.pullCount--
	})
}

// pullBatch fetches an advertised batch, and reports whether to continue with that advertiser.
func (p *Pool) pullBatch(from protocol.ValidatorID, advertiser *peer, hash protocol.Hash) bool {
	p.mutex.Lock()
	now := time.Now()
	isAllowed, isNeeded := p.canReceiveFrom(from) && !now.Before(advertiser.advertisementsIgnoredUntil), p.isWorthPulling(hash)
	p.mutex.Unlock()
	if !isAllowed || !isNeeded {
		return isAllowed
	}
	wait, release := p.watchBatch(hash)
	defer release()
	if p.broadcaster.IsAssembling(hash) || p.config.Ledger.HasBatch(hash) {
		return true
	}
	encoded, fetchErr := p.fetchBatch(p.ctx, hash, wait, catchup.Request{Hints: []protocol.ValidatorID{from}, MaxAttempts: 2})
	var err error
	if encoded != nil {
		err = p.receiveBatch(encoded, origin{route: routeAdvertisement, validator: from})
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chargeSource(from, len(encoded))
	p.recordReceipt(from, &advertiser.advertisementsIgnoredUntil, err)
	if errors.Is(err, ErrInvalidBatch) {
		p.batches.discarded.add(hash)
	}
	if fetchErr != nil {
		advertiser.advertisementsIgnoredUntil = time.Now().Add(faultPenalty)
	}
	return fetchErr == nil && err == nil
}
