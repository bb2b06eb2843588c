package api

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestRetryOfABadCursorIsRefusedForGoodWithLongRounds(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, func(config *Config) { config.WallClock = func() time.Time { return time.UnixMilli(int64(startTime)) } })
	const path = "/v1/firms/1/feed?cursor=60"
	f.expectProblem(f.get(path), client.CodeBehindMinHeight)
	f.commitBlock()
	f.commitBlock()
	// Another caller may have that cursor from a validator that is ahead.
	replies := make(chan reply)
	go func() { replies <- f.request(f.connectTLS(f.secrets.Firms[1].Access), path, nil) }()
	f.expectProblem(f.get(path), client.CodeUnknownCursor)
	f.expectProblem(<-replies, client.CodeBehindMinHeight)
}

func TestRefusedCursorStaysRefused(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	arrivals := make(chan struct{}, 1)
	f := newFixture(t, func(config *Config) {
		config.WallClock = func() time.Time {
			sendSignal(arrivals)
			return time.UnixMilli(int64(startTime))
		}
	})
	const path = "/v1/firms/1/feed?cursor=60"
	replies := make(chan reply)
	go func() { replies <- f.get(path) }()
	<-arrivals
	f.commitBlock()
	f.commitBlock()
	f.expectProblem(<-replies, client.CodeUnknownCursor)
	// A certificate needs only two thirds of the votes.
	f.lacksOwnVote = true
	f.commitBlock()
	f.expectProblem(f.get(path), client.CodeUnknownCursor)
}
