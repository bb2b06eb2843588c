# Simulating the data plane

## Problem

The old data plane failed only where CPUs or links ran out, and no test had either: computation was free in virtual time, and
the consensus simulator ran none of its code. A run of 1,000 real validators takes 125 hosts. The simulator and its tests were
written by a model that wrote none of the data plane.

## Method

The figures of this page are from the simulator's first form. [joint-simulator.md](joint-simulator.md) describes what replaced its links and its consensus.
It ran the production `dataplane.Core` and `catchup.Core`, and the rest was a model:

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
| Bounded wait, operations first | An accepted transaction is in a batch within 10 s plus four times the longest gap between blocks. Without a fault, an operation takes at most two rounds more than the usual p99 |
| Batch lifetime | A resolved batch stays, and at the end the ledger and 28 fields of the core are empty |
| All certified, usual latency, no false blame | Every transfer has an outcome, the last 8 s are within 25% of the usual p99, and no honest validator is ignored |

`TestEveryCheckCanFail` breaks each one. That validators behind one link fetch history once is checked only in `internal/validator/catchup`.

`TestEveryControlIsNeeded` removes 21 controls from the source, one at a time: 11 must break a cluster test, and 10 a unit test.

The next three sections are of the elected batchers, up to ec07d0b. [The shared window](#the-shared-window) has the present design.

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

That design ended with seven attacks that exceeded a limit, by up to 30 s, and that the tests exempted.

## The shared window

The rebuilt data plane failed 63 of seeds 50001 to 52004. A model that wrote none of it looked for the causes. For each slow round it listed the
batches that no quorum held, with the proposer's evidence, and for each slow transfer every batch that had it.

The figures are the worst firm's added p99 over 30 hard seeds of one attack (jitter of 100 ms or more, stake of 20% or more), as a mean and as the
number above the limit of 4 s. Each row has the rows above it, unless it was removed. Runs are chaotic: between similar builds the mean of the
flood moves by about 0.3 s, and its count by 3.

### Latency under attack

Most slow rounds had one cause: an **honest** proposer listed a batch that 35% to 85% of stake lacked. The sample is neutral at 50%, one
query covers many batches, and a confirmation was final.

| Change | Private delivery | Selective shards | Flood of full batches |
| --- | --- | --- | --- |
| Start | 2.96 s, 9 | 1.99 s, 4 | 4.27 s, 14 |
| An omitted or distrusted batch is sampled until it leaves, and a denial weighs 1.5 | 1.97 s, 3 | 2.40 s, 6 | 4.31 s, 13 |
| A repeated repair request goes to the peer that answered | | 2.05 s, 4 | |
| A denial weighs 4 once this validator has resent the batch's submissions, or has a stuck broadcast of its sender; deficits of up to 16 shards are requested twice (measured together) | 1.69 s, 0 (with the first removed change below) | 1.59 s, 2 | 3.96 s, 13 |
| A validator does not list its own batch on trust during a surge | | | 3.39 s, 9 |
| A rejected batch is denied, no forward goes to a distrusted or stuck batcher, and the fixes under "One copy" (together) | 1.82 s, 2 | 1.54 s, 2 | 3.21 s, 10 |
| Another's broadcast shows at most a third of loss; a lagging validator answers no query (together) | 1.73 s, 0 | 1.29 s, 1 | 3.13 s, 9 |

The first change had a fault of its own. Denials by 30% of stake cause distrust, so they got a gateway's batches evicted: 5.7 s in seed 72663,
against 1.5 s before. Without any weight for distrust, private delivery rose to 2.22 s and 4. It now applies only to a batcher (1.75 s, 0).

Tried and removed:

| Change | Result |
| --- | --- |
| A sender measures loss only on its own broadcasts | Selective shards 2.84 s against 2.40 s. The feigned loss had added useful parity |
| Repair without its queue margin | 2.11 s against 2.40 s, and the worst seed unchanged |
| Batches that wait for a worker count towards an overrun | Flood 3.56 s and 3.50 s (two variants) against 3.39 s |
| No overrun penalty at all | Flood 7.37 s and 20, against 3.49 s and 12. The rule is needed |
| The overrun's tolerance follows the sender's peak rate | Flood 4.37 s against 3.21 s for the rule that stayed |
| A weight of 4 also while a sender's batches wait for a worker | No gain for the flood, and slightly more copies in an overload |
| Shed a sender within its share only after 4 s | Copies in an overload 1.22 against 1.33, but the flood 3.86 s against 3.13 s |

### One copy

Bytes broadcast for each payload byte, over eight failing or marginal floods of one firm with a client timeout of 1 s. The limit is 1.25.

| Change | Mean |
| --- | --- |
| Start | 1.34 |
| A retry stays in a batch of its own firm, whose window resends it | 1.26 |
| An honest gateway whose window overran its uplink is no longer penalized, because it has slowed down | 1.25 (seed 50993: 1.33 to 1.19) |
| A deferral lasts for the owner's measured wait plus 3 s. After a fixed 3 s, all copies were at the head of four queues at once | 1.17 (with a ninth seed) |
| Release the newest deferrals first (removed) | 1.17 |

### Other causes

- **Usual latency.** The clock of sequence numbers assumed that the core's time starts at 0. A simulated validator that restarted after 60 s took every
  relayed shard for a replay (seed 50162). Package mempool starts at 0, so no real validator did.
- **A lost period.** A simulated proposer could evict a batch that it had just listed. Package node retains it, and now the model does.

### Review of the handlers

Each has a unit test that fails when its fix is mutated away.

| A faulty minority could | Fix |
| --- | --- |
| Count as senders with one probe each 2 s: 640 of 2,000 validators made every turn 16 s long | A firm has at least its weight's part of the turns |
| Fill the held bytes with single shards, which cut a gateway to one validator's part: 80 KB among 1,000 | A firm's only sender has the firm's part |
| As a batcher, feign 60% loss, which multiplied every sender's traffic by 2.5 | At most 1.5 |
| Claim another broadcast's hash prefix, so that a required batch got no priority | The first claim stays |

Two were found by reading, and remain. One validator that states a backlog of its firm keeps other firms' fallback copies deferred for as long as
the preceding halt lasted. A relay that replays the last minute's small batches to a restarted validator gets their sender penalized there.

### What still fails

On c96bc23, 1,360 fresh attack seeds (80 for each of 17 attacks, from 80002) had 17 failures, or 1.3%, against 2.4% at the start. The load ended 3 s after
the attack, so these runs do not check the final latency. **The target of none is not met.**

| Attack | Failures of 80 | Worst added p99 | Cause |
| --- | --- | --- | --- |
| Full batches | 11 | 11.8 s | Relays forward the flood above the link's or the CPU's rate until a window of it is stuck, and again after each penalty. Ten have 300 ms of jitter |
| Selective shards | 3 | 5.8 s | A sender in the served half sees no loss. Repair makes its quorum take 2 s, which the window reads as a queue. Seed 51371 adds 10 s |
| Relisting (80768), echo only (80833), private delivery (80440) | 1 each | 8.7, 4.8 and 4.1 s | Not established |

Of 180 full runs without an attack or with mixed faults, before the last changes, 11 exceeded "one copy", all with a client timeout of 1 s. Seven were overloads: the first quorum
samples still look idle, so the capacity doubles past what the workers validate, and receivers shed batches that are then sent again (seed 60378).
On ten such seeds these changes made it slightly worse, 1.30 against 1.29. "Bounded flight" can fail in a drain on fast links, because its
limit follows the offered load and a drain runs above it. The check is unchanged.
