# Changing the round interval by governance

**Problem.** The interval was a genesis parameter, so a running network could never get short rounds. And many limits
counted blocks. With 250 ms rounds on a busy host, 64 validators answered `unavailable` tens of thousands of times without a fault.

## Where the interval lives

| Option | Result |
| --- | --- |
| Only in the registry | Proposals are not public, so a verifier could not check `next_round_time_ms` |
| In the snapshot | Every change would add 2.3 kB to each later receipt, and the snapshot would need a new format |
| **In each header,** 0 until governance sets it | 4 bytes. Receipts need no history, and whoever has the head knows the interval, also after a sync |

The change has the delay of a stake change, so a proposer knows it before it has applied the parent. The range is 100 ms to 10 s, narrower than
at genesis: at 60 s, correcting a mistake would take 30 to 60 hours.

**A trap.** The registry's comment said to code a new field by `Registry.Version`. But the previous release applies the last block of
version 4, whose registry already has version 5, and writes it into a checkpoint in the old format. The two releases would have
differed in that checkpoint's hash. Format 3 is therefore written only once an interval has been set.

## Epochs and checkpoints keep their length in blocks

Epochs of a fixed duration would make the epoch of a height depend on a schedule. Every verifier, receipt and archive object name computes it by one division today.
We looked for what needs the hour, and found nothing that the protocol enforces:

| Depends on the epoch | At 7.5 minutes |
| --- | --- |
| Key ceremonies, approvals | They run off the ledger, and proposals expire by time |
| The notice of 1 to 2 epochs | 7.5 to 15 minutes. Shares, new validators and verifiers must be ready before the proposal, which the manual says |
| The next seed | Half an epoch is 3.75 minutes for one exchange of shares |
| Receipts | They grow with changes of the snapshot, not with epochs |
| Archive segments of 64 blocks | 5,400 objects a day instead of 675, with the same payload |

A state costs the same for each transfer, because the change log's growth triggers it. Its deadline did count blocks.

## What now counts time

Each keeps its value at 2 s.

| Limit | Before, at 250 ms | Now |
| --- | --- | --- |
| Lag at which reads and submissions get `unavailable`, and its alert | 1.25 s | Over 5 blocks, and over 10 s by the schedule or by the head's age |
| Lead of `min_height` that a submission need not wait for | 0.5 s | 4 s |
| Blocks that prove a cursor unknown | 0.5 s | 2 s |
| Lag at which a validator downloads a checkpoint, which grows with all history | 64 s | 512 s, or an eighth of its height if that is less |
| Time to write a state of 200 million balances | 48 s, after a random delay of up to 43 s | 384 s, after up to 5 s |
| Blocks on the disk with an archive | 3 hours | 25 hours |
| Rows compared with a checkpoint | Up to 40,000 a second | 5,000 |
| Wait for a slow sibling in catch-up | 125 ms | 1 s |
| Lag at which the Go client leaves a validator | Two probes, 0.25 to 0.5 s | 875 ms |

The checkpoint's lead was first capped at the whole height, as if a block cost as much in a checkpoint as in catch-up. A checkpoint has 22 bytes for each transfer, and imports at over
2 million transfers/s. Catch-up downloads the signed batches, and executes them. The factor 8 is an estimate from that, and the break-even point was not measured.

The TypeScript client counts no blocks. The connector's marker timeout reads the interval again after 10 s.

## Measurements

All lab runs had 3 cores of a busy shared host, and are single runs.

| Run | 78705e4 | After |
| --- | --- | --- |
| 12 validators, 250 ms, pauses of 2.5 s and then 1.5 s of jitter on a fifth of stake: `unavailable` from the API | 481 | 29, but at 431 ms rounds against 322 |
| The client's model, a validator 750 ms behind: transfers sent elsewhere, of 2,000 | 1,851 | 0 |
| The model, a validator that is cut off: worst latency | 4.0 s | 2.5 s |
| The model, a frozen validator: worst latency | 2.01 s | 1.76 s, with probes every 100 ms and a silence of 250 ms |
| The same change in the lab, 8 validators: worst firm's p99 in six freezes | 1.60 to 2.29 s | 1.32 to 2.07 s, which is within the noise |
| 64 validators at 100% CPU, with rounds of 2.6 s: p99 | 36 s | 31 s |

The lab runs with freezes used that timing for rounds of at most 400 ms, which the runs straddled, so the limit is now 500 ms.
The last run was meant to reproduce the refusals, and had no `unavailable` on either side: when all validators are equally slow, none lags.
Its latency is ten rounds, and it has over 5,000 `overloaded` answers. None of the changes here addresses that.

`scenarios/round-interval-8.json` goes from 2 s to 250 ms and back with no extra period. Its short rounds took at most 437 ms.

An empty block took 1,430 bytes of disk with 3 committee votes, over 802 blocks, so about 930 bytes plus its certificate. One core verified 78 to 111 blocks
of 2,000 validators a second.
