package transport

import "time"

const (
	// Each peer has a token bucket for the pings and initiations that test its session. It holds probeBurst tokens, and gains
	// one in probeSpacing times the peer count. So all peers' buckets gain 200 a second together, and so do the buckets that
	// all peers have for one validator. See journal/decisions/heavy-loss.md.
	probeBurst   = 2 * probeAttempts
	probeSpacing = 5 * time.Millisecond
	// Retries by timer leave reservedProbeTokens for the packets that show a peer's return.
	reservedProbeTokens = probeAttempts
)

func (t *Transport) getProbeTokenInterval() time.Duration {
	return probeSpacing * time.Duration(len(t.ring))
}

// getProbeTokenTime returns when p's bucket holds tokenCount tokens.
func (t *Transport) getProbeTokenTime(p *peer, tokenCount int) instant {
	return p.probeBucketFullAt - time.Duration(probeBurst-tokenCount)*t.getProbeTokenInterval()
}

// takeProbeToken leaves an empty bucket empty.
func (t *Transport) takeProbeToken(p *peer, now instant) {
	interval := t.getProbeTokenInterval()
	p.probeBucketFullAt = min(max(p.probeBucketFullAt, now)+interval, now+probeBurst*interval)
}

// requestProbe is startProbe, if p's bucket has the tokens for all its pings. It serves every cause that can apply to all peers at once.
func (t *Transport) requestProbe(p *peer, now instant) {
	tokenCount := 1
	if p.isReachable() {
		tokenCount = probeAttempts
	}
	if now >= t.getProbeTokenTime(p, tokenCount) {
		t.startProbe(p, now)
	} else if !p.isReachable() {
		t.expediteHandshake(p)
	}
}
