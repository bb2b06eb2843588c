# The time until a returning validator is useful

**Problem.** One firm was caught up 5 to 7 s after a restart, and 541 of 1,000 validators 64 s after a power loss of 30 s. The cause was unknown.

## Where the time goes

`scenarios/mass-restart-60.json` restarts two whole firms under 300 ms of jitter. One validator's metrics, in seconds from the restart:

| Stage | Before | After |
| --- | --- | --- |
| Process, handshakes and status replies; the lag is known | 1 | 1 to 2 |
| 55 of about 65 MB have arrived | 9.5 | 7 |
| The head is shown | 12 | 12 |
| The lag is at most one block | 18 | 19 |

The host was 38% busy before and 87% after, and the data plane then returned to the broadcast at three blocks. With six, on a host that was 34% busy,
`catch_up_ms` is 10.9 s, against 13.3 s before: one run each. The case of 1,000 validators has not been run again. Handshakes, the first suspect, take about a second, and by their
pacing 1.3 s among 1,000 validators. Ordering them by stake was not built: 500 validators would then ask the largest ones at the same moment.

**The last blocks are the cause.** A block's download takes 4 to 6 s under jitter: the block, a delegation to a sibling, the sibling's download and the
batch, each with a retransmission. So catch-up trails the head by two or three blocks. A lagging validator had left the broadcast, and returned to it only at a
lag of one, which it reached by chance. In the catch-up simulation, without the broadcast, 34 validators of two firms never all reached that in 70 s. The data plane now returns at six blocks.

## The download

Simulated cores on 500 Mbit/s with 300 ms of jitter and 1% loss, 30 s behind; seconds until a block past the initial head is applied. Blocks have 40 large or 800 small batches.

| Change | One validator: 40, 800 | Two firms of 17: 40, 800 | Kept |
| --- | --- | --- | --- |
| Before | 7.8, 10.1 | 12.4, 14.7 | |
| 32 blocks ahead instead of 8 | 6.8, 9.2 | 10.3, 13.6 | 24, under heavy jitter only |
| And a buffer of 96 MiB | 6.8, 8.0 | 9.0, 10.5 | Under heavy jitter only |
| And a first window of 11 MB/s instead of 4 | 5.3, 14.8 | 7.3, 11.3 | A third of the transport's estimate |
| The last three chunks are requested twice | Up to 1 s less with 5 s of lag | 0.3 to 3 s less | Yes |
| Jitter measured by reordering within a request | 800: 7.4 to 7.8, from 7.8 to 13.0 | 800: 10.0 to 11.0, from 10.5 to 16.5 | Yes |
| All, as kept | 800: 7.8 to 8.5 | 7.7 to 9.3, 10.4 to 10.7 | |

The first four rows are one seed, and the others three or four.

- Bursts of small requests arrive sorted by delay, so consecutive delays hid the jitter, and the window fell for no reason.
- A deeper pipeline on every path failed: eight siblings kept their shared link's queue at 53 to 68 ms, and a slow sibling held catch-up for up to 33 s.
  Scaling it by the round trip missed small batches. Under in-order jitter it let the window reach 55 MB, and the link dropped over a tenth.
- So under heavy jitter the window now ignores delay, and holds at most a round trip of the transport's rate. On 200 Mbit/s, 40 s behind, that takes
  9 to 10 s instead of 12 to 16, and 13 s in order instead of 14 to 21, with no drop instead of up to 10,400.
- The window was not removed. The transport measures the outbound link, and shows neither the broadcast's share of the inbound link nor the siblings behind it.

## The restart fence

A restarted validator always lags, and a reply from a later round counted only in the round after that. So the fence, the head and the first vote were a round late
unless a repeated request happened to fit. A reply in period 0 with no lock now counts on entering its round, exactly as if the network had delayed it until then.

| `catch_up_ms` of four restarts, in s | Before | After |
| --- | --- | --- |
| `rolling-restart-64.json`, one run each; host 65% and 44% busy | 4.5, 4.6, 4.8, 4.5 | 3.0, 3.5, 1.9, 3.7 |
| One of 16 validators, down for 5 s; ec07d0b against all changes, side by side | 2.2, 2.3, 1.6, 2.8 | 2.4, 2.0, 1.2, 1.0 |

A healed partition of 5 s took 0.8 s in both. The fence still costs one round between the head and the first vote, which safety needs.
