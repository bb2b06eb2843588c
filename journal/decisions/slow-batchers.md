# Forwards avoid a slow batcher

**Problem.** `instant-jitter-2000` had a p50 of 2.05 s and a p99 of 3.9 s. The slowest 1% waited 2.8 s for a proposal, against 0.97 s. A tenth of its hosts lost over 45% of their CPU time.

## The model

The joint simulator ran 96 validators in sites of four, with 250 ms rounds, 300 ms of jitter, 1% loss and 4,000 transfers/s for 20 s. A host has 3.2 cores at a cost factor of 2.2. Its steal time is log-normal, with a median of 16%
and at most 60%, in pauses of 30 ms, and the slowest hosts lose up to 9% of their packets. A client uses a gateway on a host with under 25%, as the Go client tries to. Temporary counters gave each transfer's phases.

Its p50 is 1.92 s and its mean interval 479 ms, against 516 ms on 240 hosts. In the worst seeds, **the slowest 1% were the forwards of one turn, whose batcher was on one of the slowest hosts:**

1. Its own batches wait for its worker, and its timers are late, so its queue grows. A validation wait of 400 ms also lowers its estimate of the capacity for 8 s.
2. Its batches then state a backlog, so proposers list them only after a sample, two proposals later.
3. Forwards miss their deadline, which is 1.2 s, and twice that at a gateway that waits for the CPU.

Repairs, and proposers that lack a batch, were rare. One run with 2,000 validators, at a cost factor of 1.5 and without the hosts' loss, had no such batcher, and a p99 of 2.37 s. So the size alone is not the cause.
No run on many hosts has counted these phases.

## Rule

A recent proposer broadcasts its timers' lateness plus its validation wait, once that exceeds 20 ms and again when it has doubled. Forwards go to the previous batcher if the current one stated over twice as much.
A validator that waits for no CPU sends nothing, and the previous release ignores the message.

| Variant; means of 12 seeds, in ms | p50 | p90 | p99 | The worst p99 |
| --- | --- | --- | --- | --- |
| Before | 1,915 | 2,352 | 3,025 | 3,840 |
| **The rule** | 1,907 | 2,262 | 2,707 | 3,305 |
| The previous batcher also as the first substitute, and four recent proposers take forwards | 1,919 | 2,297 | 2,691 | 3,015 |

## What failed

| Option | Result |
| --- | --- |
| The fastest of all three recent proposers, with no further turn of acceptance | At a cost factor of 1.5, a p99 of 2,943 instead of 2,601 ms. At each change of turn, a substitute dropped the forwards of validators at another height |
| A validation wait counts as congestion only with a quorum sample or a stated backlog | 2,585 instead of 2,601 ms, which is noise. The slow batcher soon states a backlog itself |
| Notices at 2 s rounds | `TestWorkShrinksWhileTheCPUIsShort` failed 4 of 12 seeds, against none of 9 |

## The typical transfer under jitter

These are means of 18 seeds, in ms, for 32 validators with ample CPU time and no sites, as in `instant-jitter-32`.

| Change | p50 | p99 | Interval | Bytes received for each payload byte |
| --- | --- | --- | --- | --- |
| Before | 1,476 | 1,925 | 395 | 1.85 |
| **The sender gives each relay its shard twice** | 1,422 | 1,863 | 388 | 1.90 |
| Copies of proposals of up to three datagrams, which is over 21 batches; not kept | 1,467 | 1,911 | 384 | 1.85 |

The second would add up to 12,000 packets to each proposer's round among 2,000 validators. Full parity from a sender that waits for the CPU lowered the p50 on slow hosts by 97 ms, for a third more packets at
every validator. It was not kept, because all validators then wait for the CPU in an overload.

## Real processes

The builds differ only in the two changes, and alternated on six cores of a busy host. Cells are the p99 of each run, in ms.

| Scenario | Without | With |
| --- | --- | --- |
| `instant-jitter-32` at 1,000/s, 20 s | 1,975; 2,033; 1,955 | 2,019; 1,912; 1,922 |
| `slow-minority-24` with 250 ms rounds, at 2,000/s, 26 s | 5,010; 3,740; 4,362; 3,801; 4,504; 3,082 | 7,574 (a); 3,446; 3,049; 3,696; 3,138; 2,966 |
| The same at 3,000/s | 3,698; 3,734; 4,007 | 4,136 (a); 2,952; 5,321 (a) |

(a) These had rounds of 1 s, and at least two of them from the warm-up on. That fits [a false verdict of a queue](../bugs/consensus-start-under-load-finds-a-queue.md), which the build without the changes also reaches.
It is not known why all three were runs with the changes.

One run of `instant-jitter-2000` at f6deee00, at full size, had a p50 of 1.91 s and a p99 of 2.50 s. It had other changes and other hosts than the run of 3.9 s.
