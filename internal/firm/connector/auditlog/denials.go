package auditlog

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client"
)

// A token's denials get denialBurst records, and then one in each denialInterval, so that no caller can fill the disk with them.
const (
	denialBurst    = 1000
	denialInterval = time.Minute
)

// tokenDenials has the denials of one token that have no record yet.
type tokenDenials struct {
	limiter      *rate.Limiter
	pendingCount int
	latest       Outcome
}

// Deny records a request that token may not make, or only counts it if the token is beyond its rate of records.
func (l *Log) Deny(token string, problem *client.Problem) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	denials := l.denials[token]
	if denials == nil {
		denials = &tokenDenials{limiter: rate.NewLimiter(rate.Every(denialInterval), denialBurst)}
		l.denials[token] = denials
	}
	denials.pendingCount++
	denials.latest = Outcome{Code: problem.Code, Detail: problem.Detail}
	if denials.limiter.Allow() {
		l.appendDenial(token, denials)
	}
}

// appendPendingDenials gives a record to each token with pending denials whose rate allows one, or to all if ignoresRate
// is set. It requires l.mutex.
func (l *Log) appendPendingDenials(ignoresRate bool) {
	for token, denials := range l.denials {
		if denials.pendingCount > 0 && (ignoresRate || denials.limiter.Allow()) {
			l.appendDenial(token, denials)
		}
	}
}

func (l *Log) appendDenial(token string, denials *tokenDenials) {
	l.appendRecord(&Record{Time: l.advanceDay(), Event: EventDenied, Key: Key{Token: token}, Outcome: denials.latest, OmittedCount: denials.pendingCount - 1})
	denials.pendingCount = 0
}
