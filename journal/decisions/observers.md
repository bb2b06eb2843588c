# Observers

## Problem

One feed reader used 0.9 cores of a voting validator, and the only way to add a replica was a governance proposal with stake. A firm needs replicas that it attaches by itself,
that keep the read promises, and that cost the other firms nothing.

## The link

| Option | Verdict |
| --- | --- |
| A peer of the UDP transport | Not built. Peers have registry IDs, and share the validator's pacer and fetch queues with other firms, so an observer would take their part of the sending rate |
| The public block export | Not built. It has no checkpoints, handoffs or rows, so a second download path would be needed |
| A second listener with pinned keys | Not built. It needs another port, and a validator identity that survives key rotation |
| The fetch channel's objects over the API's listener | Chosen. `catchup.Downloader` takes any `ObjectSource`, so checkpoint sync, backfill, repairs, the archive and fork detection run unchanged. TLS, connection pools and fair workers exist already |

Reports are long polls rather than a stream: heartbeats that waited in the socket of a paused observer would look recent. A report's age counts from its request.

Blocks are downloaded and executed one after another, and only once certified. `BenchmarkObserver` at 20,000 transfers/s gave a median lag of about 40 ms of a 250 ms round
(docs/observers.md has the table), so neither pipelining nor an early copy of pending batches was built. The validator's extra CPU time is within the noise of 22 to 26 µs a transfer.
The runs without an observer have the highest p99. They start their load right after the network, and the others wait 5 s for the observer, so this is no gain.

## The restart fence

An observer that lost its disk must not show less than it did. Catching up to one validator's head is not enough: that one may lag the validator that supplied the last block.
`TestEmptyObserverShowsNoShorterHistoryFromALaggingValidator` fails with that rule. Asking every validator would make one dead validator block each start, and trusts a list that may have changed.

A certified timestamp is at most 5 s ahead of an honest clock. So a block dated over 5 s after the start was certified after it, and is above everything shown before.
The start is the later of the observer's clock and a validator's, so one right clock suffices. The price is 5 s at each start. A halted ledger has no such block, and only then are all validators asked.

## Submissions

A reverse proxy would return a validator's unverified outcomes, and would need the client's credential. Instead the observer runs the ordinary submission path with a backend that forwards,
and answers from its own ledger. The backend waits for the acknowledgment, so that refusals for capacity reach the client. After a lost response it cannot refuse, because a refusal promises
that nothing was queued. It keeps the bytes and sends them again, which also covers a validator that crashes with them in memory.

The validator checks forwarded signatures again, so a stolen observer key cannot put an invalid one into its batches.

## Supervisors

A supervisor as a firm without accounts would use a firm ID, and could add payment keys to itself. It is a list in the registry instead. Its key counts as used, and a removal retires it,
so the API's rule that a revocation is permanent holds for it too.
