package node

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// responseBytesPerSecond is available twice: to any peer, and divided among the peers by weight.
	responseBytesPerSecond = 2 << 20
	// peerResponseBurstBytes holds the largest block body.
	peerResponseBurstBytes = 40 << 10
)

// responseLimiter bounds the bytes that peers can request from consensus. The core's own limit is the same
// for each peer, so many small validators could fill the link, on which consensus precedes the data plane.
// It belongs to the consensus goroutine.
type responseLimiter struct {
	shared *rate.Limiter
	byPeer map[protocol.ValidatorID]*rate.Limiter
}

func newResponseLimiter() responseLimiter {
	return responseLimiter{rate.NewLimiter(responseBytesPerSecond, responseBytesPerSecond), make(map[protocol.ValidatorID]*rate.Limiter)}
}

// isResponse reports whether a peer can cause action by a request, which it repeats after a loss.
func isResponse(action consensus.Send) bool {
	kind := action.Message.Kind()
	return len(action.To) == 1 && (kind == consensus.KindBody || kind == consensus.KindCommitteeQuorum || kind == consensus.KindStatusReply)
}

// allowResponse takes byteCount from the shared limit, or else from that of peer.
func (l *responseLimiter) allowResponse(peer protocol.ValidatorID, weight float64, byteCount int, now time.Time) bool {
	if l.shared.AllowN(now, byteCount) {
		return true
	}
	limit := rate.Limit(weight * responseBytesPerSecond)
	if l.byPeer[peer] == nil {
		l.byPeer[peer] = rate.NewLimiter(limit, peerResponseBurstBytes)
	}
	l.byPeer[peer].SetLimitAt(now, limit)
	return l.byPeer[peer].AllowN(now, min(byteCount, peerResponseBurstBytes))
}
