# Simulating the data plane

## Problem

The old data plane failed only where CPUs or links ran out, and no test had either: computation was free in virtual time, and
the consensus simulator ran none of its code. A run of 1,000 real validators takes 125 hosts. The simulator and its tests were
written by a model that wrote none of the data plane.

## Method

`internal/validator/dataplane/simulation` runs the production `dataplane.Core` and `catchup.Core`. The rest is a model:

| Part | Model | What it omits |
| --- | --- | --- |
| Links | 200 ms tail-drop queues for a validator, a host and a firm; delay, jitter, loss | The transport's pacer and probes |
| CPU | Threads share a host's cores max-min, in slices of 5 ms; a socket holds 3,640 packets | Garbage collection, disks, lock contention |
| Costs | 10 µs to receive and 8 to send a packet; for each transfer 14 µs for the signature, 5 to decode, 0.6 to execute, 3 to commit and 60 at the API. They are rounded from `batch-verification.md`, `ledger-throughput.md` and socket measurements | Segmentation offload |
| Consensus | A random proposer's `SelectBatches`; certified four hops after two thirds of stake has obtained and executed it; a new period after 5 s | Its packets, overlapping rounds, the censorship rule, epochs |
| Clients | Two gateways and two fallbacks; a retry 500 ms after a refusal, or after a timeout | The API's own limits |

The consensus model is pessimistic: the usual p99 at 1,000 validators with 300 ms of jitter is 4.4 s, against 3.9 s on real hosts.

Time advances in steps of 10 or 20 ms. A packet takes at least one step, so hosts run in parallel inside a step, and the result does
not depend on the thread count. A broadcast is one record, which each receiver routes for itself. Most of the time goes to cache
misses in the cores' own state.

## Checks

| Check | Rule |
| --- | --- |
| Bounded flight | By the validators' ledgers, not by acknowledgments: a batcher is within its window, and all are within 8 MiB plus 4 s of load |
| One copy | Batchers send at most 1.25 and, without an attack, a validator receives at most 2 bytes for each payload byte |
| Bounded queues | Each queue has a fixed bound, and no timer spins |
| Cannot deliver | A validator refuses within 1 s of a lag of three blocks and within 5 s of being unheard, and not during a halt |
| Lag shrinks | A lag falls within 20 s, and a lagging validator gets almost no shards |
| No small target, fair share | During an attack or one firm's flood, each other firm's p99 is within two rounds of the usual one |
| Batch lifetime | A resolved batch stays, and at the end the ledger and 28 fields of the core are empty |
| All certified, usual latency, no false blame | Every transfer has an outcome, the last 8 s are within 25% of the usual p99, and no honest validator is ignored |

`TestEveryCheckCanFail` breaks each one. That validators behind one link fetch history once is checked only in `internal/validator/catchup`.

`TestEveryControlIsNeeded` removes 13 controls from the source, one at a time, and each makes its cluster test fail. Five survived at first.
The freeze began at the end of a term, which replaced the batcher anyway. The model's API refused in place of the core. Credit and
the fair queues covered for each other until a second firm shared the flooded gateway, and the lowest credit carried a load of 2,000/s.

## recovery-1000

1,000 validators, eight on each host of eight cores, with all costs multiplied by 3.2. At an offered 11,000/s those hosts certify
C = 7,100/s, so the drain's target is its cap of 60 s. Each row is one run, of about 15 CPU-minutes and 7 GiB.

| Data plane | Seed | Longest gap after healing (target 4 s) | Drain (60 s) | Worst firm's p99 from the kill on (7 s) |
| --- | --- | --- | --- | --- |
| e28334d | 1 | 4.2 s | 65 s | 84 s |
| 46216e5, with the credit and flood fixes | 1 | 4.3 s | 61 s | 6.8 s |
| 21906bd | 2 | 4.3 s | 56 s | 5.0 s |

The first two rows scheduled CPUs once in each step, and in the first a client's fallbacks could be killed too.

- **The kill** first cut the rate to 2,300/s for 30 s, with CPUs 20% busy. With 30% of stake dead, a quorum needs nearly the slowest survivor,
  so its delay was 100 to 200 ms above the base. The dead relays' shards counted as loss, which lowered the queue target to 100 ms. The window
  sank to 1.2 MB, and never reached the minimum at which the base is measured again. At 120 validators the same fault cost only 9 s.
- **The gap** is the first proposal after healing. It lists batches that one side lacks, and 15,000 to 32,000 pulls follow.
- **The drain** leaves CPUs about 70% busy, because the window backs off whenever a commit or a burst delays the quorum.

## 2,000 validators at 50,000/s

With 1 Gbit/s links, 20 ms of jitter, 0.1% loss, eight cores each and unscaled costs, the p99 from 6 s after a step from 4,000/s is **2.98 s**,
against a target of 3.5 s (21906bd, one run of 26 s). A validator uses 1.6 cores and receives 1.30 bytes for each payload byte. In the first 6 s the
p99 is up to 6.1 s. The links drop 0.6% of the packets throughout; parity covers that, and the cause is not established.

The first run gave 9.4 s, and the window was blamed. The cause was the simulator: four workers finished one job in each step of 20 ms, which is 52,000
transfers/s. Faster acknowledgments and slower pacing, tried against that artifact, gained nothing afterwards.

## Faults that it found

| Fault | Before | Fix | After |
| --- | --- | --- | --- |
| A flood of tiny batches: each validator admitted another subset, proposed it, and made the others pull it | p99 86 s, or no recovery | Batches beyond twice the rate are not listed, the flood's start is evicted, its batcher gets no forwards, and a pull costs at least 32 KiB of the retry budget | Within two rounds for one validator; up to 10 s for 30% of stake |
| A false demand took its firm's whole credit | 27 s | Max-min inside the firm | Within two rounds |
| A standby's credit was obeyed | By reading | Only lanes grant | |
| An unheard batcher measured congestion, which disabled its own detection | By reading | A longer timeout under congestion | |
| Broadcasts of unelected validators fed the loss estimate | The window stayed small after an attack | They are not measured | |
| A batch that the uplink dropped whole had no echo, was never reassigned, and held the window at its minimum | 10 s at 50,000/s, in one seed of four with 50 validators | Reassign it once a later batch has an echo | 3.1 s |

Not listing the flood's later batches alone left 20 s, and evicting its start as well changed little: the flooder was the lane's batcher.
Ignoring the flooder for 3 s worked, but a paused receiver would then ignore honest batchers.

## Open faults

Of seeds 1 to 100, each run once, none lost a transfer or left state behind. These exceed a limit; the usual p99 is 2.5 to 3.9 s. `openFaults` lists all but the last two.

| Disturbance | Worst result | Cause |
| --- | --- | --- |
| Full batches outside the window | p99 30 s, and no block meanwhile | Receivers bound a batcher's held bytes, not its rate, and honest windows yield to it |
| Selective shards | 18 s | A relay that echoes to the batcher is healthy, so repair delays every quorum and the window shrinks |
| A false queue, invalid batches, tiny batches | 12, 8 and 10 s | Leaving a lane's faulty batcher takes up to three blocks, again in each term |
| Private batches | 10 s, and slow afterwards | A proposal lists pulled batches that most voters lack. A limit of 32 in a block gave a backlog that outlasted the run |
| A group of unheard validators | They keep accepting | They answer each other's queries |
| One firm's flood, seed 32 | 8.4 s for another firm | Not established |
| An overload on 50 Mbit/s links | 1,100 to 3,600/s, where about 5,000 fit | The smallest window can exceed one batcher's uplink. Three slower pacing rules did not help |

A lane's batcher that grants one byte gave 12 s before credit had a floor. It stays in `openFaults`, because the floor applies only below 2 MB/s.
