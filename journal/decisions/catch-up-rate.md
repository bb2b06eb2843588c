# A lagging validator that does not gain

**Problem.** 77 of 2,000 validators ended `halt-2000` behind, and 87 ended `national-2000` behind. All were on hosts with much steal time.

**The first guess was wrong: catch-up is not bound by CPU time.** It takes about 10 µs for each transfer, against 25 to 38 µs for following. In the reproduction below, a lagging validator used half of the CPU time that it could get, and downloaded less than the ledger grew.
At full size, validator 140 was 15 blocks behind and held 110 MB of received batches. It fetched the missing ones at 0.3 to 0.5 MB/s, which was the floor of its window: a third of the least link rate, shared among eight. The ledger grew by 7 MB/s.

Siblings did not each download the same blocks. On a LAN, a site fetched 1.02 to 1.05 copies before and after. Without one, at 10% loss, eight siblings fetched 3.1 copies before and 1.8 after, because a lost delegation falls back to another firm.

## Changes

| Change | Why |
| --- | --- |
| **A floor** of twice the ledger's rate, against loss below a third and against the delay of an outpaced validator | The window took over 10 s to learn that loss was the path's own. The broadcast sends nearly as much whatever the loss |
| **Repetitions** of a request, 15 ms apart, from 0.5% loss | Traces of the slowest batches showed lost requests, each with a timeout and its backoff. Copies that were sent at once can share a packet. Earlier releases ignore the new message types |
| **No scaled copies** while the window is full | It does not count them, and they held a shared link at 57% loss |
| **A buffer** of 8 s of the ledger, up to 96 MiB | 32 MiB were four blocks at full size |
| **Held batches** count half | They share their bytes with the mempool, and filled the buffer. The runs below counted a quarter, which [costs memory](../bugs/faulty-members-exceed-memory.md#the-buffer-of-catch-up) |
| **Lookahead** of up to 128 proven blocks from the start | 8 blocks are 2 s of short rounds |

Mean lag in seconds, in virtual time, over three seeds of `go test ./internal/validator/catchup -v -run 'LossyHost|FarAhead|FasterThanThe'`. No run gets a broadcast, except the fifth column's.

| Without | Site, 10 MB/s, 25% loss | Jitter, 25% loss | Jitter, 10% loss, 28 Mbit/s | A site on such a link of 30 Mbit/s | Outpaced site, round trips of 1.5 s | Outpaced site, varying delay |
| --- | --- | --- | --- | --- | --- | --- |
| **Nothing** | **1.3** | **5.0** | **6.8** | **5.4** | **8.2** | **1.3** |
| The floor | 1.3 | 7.0 | 26.6 | 5.4 | 8.2 | 16.6 |
| Repetitions | 11.0 | 8.8 | 9.9 | 6.6 | | |
| The rule for copies | 1.3 | 4.9 | 7.8 | 16.2 | | |
| The buffer | 1.8 | 5.0 | 6.8 | 5.4 | 10.3 | |
| The rule for held batches | 1.3 | 5.0 | 6.8 | 5.4 | 12.6 | |
| The lookahead | 1.2 | 5.0 | 5.5 | 4.8 | 15.8 | |
| All of them | 13.7 | 11.7 | 28.0 | 21.4 | 27.9 | |

| Further change | Own gain |
| --- | --- |
| Repetitions for a proposal's batches too | At 15% loss, five batches took 0.76 s instead of 1.0 to 1.6 s, over five seeds |
| The next block is verified and stored during its parent's execution and sync | With 15 ms added to each sync, 56 blocks took 1.50 to 1.57 s instead of 1.62 to 1.88. With this machine's own syncs, the gain was within the noise |
| Late timers make catch-up count as outpaced | Not measured alone. An unsubscribed validator has no batch that waits, so it lost the floor when it was furthest behind |
| A held batch is parsed at most once | Not measured alone. A parse was 6 to 7% of a lagging validator's profile |
| The change log's reader copies only a record that spans chunks | A state took 898 to 1,013 ns for each transfer instead of 956 to 1,113, in three simultaneous pairs of `BenchmarkUpkeep` |

## Real processes

16 validators in four firms at 4,000 transfers/s, on a shared machine. One firm had one core, was stopped for 30 ms of every 60, and returned from a partition of 12 to 15 s. No run had a violation.

| | Before | After |
| --- | --- | --- |
| 2 s rounds, 300 ms of jitter, 10% loss: its last validator is within two blocks after | 36, 24, 20 s | 12, 11, 9 s |
| The same with 5% loss and 28 Mbit/s: mean lag, one run | 19 to 21 s | 17 s |
| 250 ms rounds, one site, 5% loss: validators that return to within 2 s in 31 s, in two alternating pairs | 0 and 2 of 4 | 3 and 3 of 4 |

The last row depends on the machine's load. In one earlier run on a quieter machine, all four returned before the changes, and in four runs on a busier one, three or four returned after them.
In those four runs, the slowest validator had about 5% of a core, half of what following takes, and mostly did not gain.

## Not kept

| Option | Result |
| --- | --- |
| A floor of 1.5 or 3 times the ledger's rate | For four siblings at 28 Mbit/s, a lag of 16 and 19 s instead of 11 |
| A larger decrease under heavy loss; a stricter test that loss is the path's own | Within the variation of five seeds |
| Pausing scrubs and checkpoints while behind | Not built. The state checks are under 1% of the CPU time, and the next headers need the checkpoints |
| Warming a batch's transfers before the overlay's lookups | No difference in four pairs of `BenchmarkRound` |

## Open

- A link that barely carries the broadcast keeps its validator 5 to 10 blocks behind: it subscribes again at 6 blocks, and the broadcast then displaces catch-up.
- Under heavy jitter only loss shows a queue, so catch-up loses 20 to 40% of the packets on a link that it fills.
- In the ledger's steady CPU time, each further saving that I found without a new format is under 1%: the registry's encoding, a second hash of each ID, and a filter for the overlay.
