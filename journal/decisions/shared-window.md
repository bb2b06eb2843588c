# One rate, one window and one deadline

This replaces the elected batchers and their credit ([batchers.md](batchers.md), [data-plane-window.md](data-plane-window.md)).

## Problem

On ec07d0b every firm's transfers passed through one elected validator, and each way in which it could fail had its own rule. Its
window and its credit each grew once in a quorum delay, so hosts that sustain 48,000 transfers/s drained a backlog at 12,000/s.

The lab's report now splits the wait of its slowest transfers, and lists their attempts. On the old code that showed:

| Run | Where the slowest transfers waited |
| --- | --- |
| `thousand-one-host`, seed 1545836010, on a contended host: 3,595 unresolved | From the proposal to the certificate. So the suspect, a starved batcher, was not the whole cause: the host had no CPU time left for the votes |
| `minority-faults-1000`: worst firm's p99 19.1 s | At a gateway that lagged behind the ledger, and still held its clients' requests |

## Design

- **The rate** is the load, which every validator sees, times a gain that falls with the sender's own quorum delay. Senders reach nearly the
  same estimate with no message, and only a queue lowers it. The starting design had each validator report a measured rate. That was not built:
  reports can lie in both directions, so they would need the delay signal as a check anyway. The transport's measured link rate caps the estimate.
- **Shares** are max-min by firm weight. Each batch states its sender's backlog, so no credit travels.
- **Listing.** A proposer asks validators, drawn by stake, whether they hold a batch. That needs no trust in the sender's notice. A batch that
  arrived in time from a sender without a backlog is listed at once, so the steady p99 does not pay for the round trip.
- **Retries** during a halt leave copies at many validators. One owner sends each transaction, and the others defer theirs.

## Who batches

Both answers use the same rate, shares and window.

| | Each validator batches its own (be73290) | Forward once, with a deadline (kept) |
| --- | --- | --- |
| Simulator, seeds that fail a check | 4 of 200 | 12 of 400 |
| 1,000 validators on 125 hosts, 4,000/s | 16,000 transfers unresolved | All resolved |
| Cores for each validator there | 0.34 | 0.27 |
| Bytes received for each payload byte there | 2.48 | See `docs/performance.md` |

The simulator did not separate them. The processes did: small batches cost every validator a signature check and a packet each, and the hosts
ran out of CPU time. The election is gone in both. The batcher is the proposer of the head's parent, so it needs no ticket, and a firm cannot
buy more turns than its stake. be73290 is one condition in `selectBatcher`, and e21ff6f removes it.

## What failed at 1,000 validators

| Symptom | Cause | Change |
| --- | --- | --- |
| After a partition, rounds missed the committee step again and again | A thousand senders of retry copies made thousands of small batches. The proposer sends the manifest to every validator, and that took longer than the step | A proposal has at most 320,000 batches divided by the validator count. Senders take turns, at an interval that grows with their number |
| A firm's gateway stopped stating its backlog, so everyone released copies | Its share had fallen below one batch in the time for which a statement counts | Other firms' copies wait until every firm has sent its backlog |
| Voters could not fetch a proposal's missing batches | The broadcast's queue had closed catch-up's window | Those fetches have a window of their own, and few ask the proposer |
| Copies were sent again during the drain | A batch that others lacked after the target delay counted as withheld | During a drain that takes the loss timeout |
| A few validators, always on the slowest hosts, stayed tens of blocks behind | See the next section | |

## Validators that are short of CPU

The stuck validators of the large runs shared hosts. `limit_cpu` on part of a small network reproduced them: 36 validators on the reference network,
six of them on one core. One showed a lag of 0 while it was seven blocks behind, and read 56 MB in the second after the fault ended. Its packets had
waited for 15 s and more, so it learned of blocks late, kept its clients, and every fetch timed out.

Each row adds to the one before. The scenario is `scenarios/slow-minority-24.json`: 24 validators, eight of them, with 21% of stake, on one core.

| Change | The starved validators | p99 of all firms |
| --- | --- | --- |
| Data that waited 2 s in the socket is discarded | Report their lag, and stay 3 to 8 blocks behind | 28.9 s |
| A reader that is behind does not yield after each batch | Stay 3 to 5 blocks behind | 29.2 s |
| Senders avoid relays that miss many of their shards, and the rate grows from the bytes sent instead of those that arrive | | 4.9 and 5.1 s |

The 29 s was a surprise, because blocks were on time and the slowest firm's own validators were healthy. A starved relay works only at times, and one
shard in time had made it healthy again. A quarter of all shards were lost, which the rate took for a full link, and it fell below the load. Dead relays
never had that effect. Two other rules were considered and not built. Receivers could rate relays by their shard counts, but a relay that senders avoid
then looks faulty forever. A relay could announce its own trouble, but a faulty one would not.

## Small batches

When forwards miss their deadline, every validator sends its own small batch. That costs more CPU time and up to twice the shards, so more
forwards miss. `byzantine-120` on 18 cores, at 90% of them, did not recover within its run.

| Change | Result |
| --- | --- |
| Among hundreds of validators, or on a contended CPU, a small amount goes to another recent proposer first, and the deadline doubles under contention | That run recovers, with 9 to 14 s under equivocation. The elected batcher had 5.0 s there |
| Turns of at least 10 ms, and 25 ms in a backlog, at every network size. They had been proportional to the size, so 48 validators could cut 1,600 batches a second | Simulator: 4 of 260 seeds fail a check, against 6. `overload-8` on a busy host, side by side: longest round 3.2 s against 7.1, and a final p99 of 2.9 s against 12.9. `wan-64`: 2.54 s against 2.52. One run each |
| A batch in which the next transaction does not fit counts as full | The longer turns exposed this: shared signatures make transactions of 64 KiB, so a gateway's batches were half empty, and it cut five a second. `recovery-fast-links-12` drained in 19 s against 12 side by side, and now in 8.8 against 8.7. The simulator's transactions are small, so it missed this |
| Turns eight times as long under contention (not kept) | 250 validators on 8 saturated cores: 11.1 s against 15.9, and 12.6 for the old data plane. All three sent the same number of batches, so that is noise |

The turns count the senders of the last 2 s. If a turn takes longer than that they undercount, so 1,000 senders cut about 200 batches a second instead of 80.
Counting over a whole turn would make the last sender wait 12 s, and was not tried.

## Retry copies at every validator

The twins of `byzantine-120` can halt the ledger for their 30 s. Its basic client retries at a random validator every 5 s, so each of the 120 then holds other firms' copies.
With seed 946217, cut to that fault, the drain took 58 s. The first guess was duplicates. The metrics showed a congestion collapse instead: every validator saw few other senders and
sent two full batches, 29 MB in all, to a host that validates 3 MB/s. Each batch then waited past the loss timeout and was sent again. A sender measured one quorum delay in 5 s,
and each lowered its estimate by only a tenth of the peak load, so the estimate stayed above the real rate for 30 s.

The simulator reproduces it with `UsesAnyValidator`. Each row adds to the last kept one, and has the drain and the batched bytes for each payload byte, from one seed.

| Change | 120 validators, short of CPU | 60, short of CPU | 60 on links of 30 Mbit/s |
| --- | --- | --- | --- |
| Before | 62 s; 4.5 | 38 s; 2.3 | 52 s; 2.1 |
| Each validator starts at a random time, with a batch of its share's size. This replaces the replay of the halt in its order | 63 s; 4.9 | 37 s; 2.2 | 28 s; 1.4 |
| The capacity stays under the rate of the validator's own workers while batches wait for them | 37 s; 1.8 | 23 s; 1.3 | 28 s; 1.4 |
| A stated backlog counts for a whole turn (not kept) | 37 s; 1.8 | 23 s; 1.3 | 28 s; 1.4 |
| Another validator's batch also removes a requeued copy. A review later limited that to once, against censorship | 35 s; 1.7 | 24 s; 1.3 | 24 s; 1.3 |
| The loss timeout includes the wait for a worker | 34 s; 1.7 | 23 s; 1.3 | 24 s; 1.3 |

As processes, that seed then drained in 36 s, and a validator received 2.2 bytes for each payload byte instead of 3.0, which is the scenario's usual figure.

The workers' rate must not bound a sender under a flood, because the flood takes what it gives up. The seeds below are 40 floods and 12 overloads.

| When the bound applies | Floods that delay a firm | Overloads with over 1.25 copies | Drain of the 120 |
| --- | --- | --- | --- |
| Never | 4 | 6 | 62 s |
| Always | 15 | 0 | 34 s |
| Always, but not below 1.5 times the calm load | 12 | 0 | 37 s |
| If senders with a third of stake wait | 3 | 4 | 67 s |
| After a halt | 4 | 4 | |
| After a halt, or behind a backlog of the sender's own (kept) | 4 | 0 | |

A flood during a drain does lower the bound. In four seeds, the drain then took 6.1 to 11.8 s, and 6.0 to 11.6 s without it.
An owner for each copy among all validators was not built: its forwards would need the credit that this design removed.

## Batchers and relays that serve only some validators

| Seed | Cause of the firm's p99 of 8 to 13 s |
| --- | --- |
| 210621 | Relays with 30% of stake serve half of the validators. The other half needs a repair for each batch, so the quorum delay is 2.2 s. Senders in the served half see no loss, take the delay for a queue, and fall below the load |
| 208463 | Two faulty proposers in a row, in one round of 6 s, after forwards had missed their deadline |
| 208958 | Three faulty proposers in five blocks. Their batches reach only the forwarders, faulty validators confirm them, and voters fetch them in rounds of 3 s |

The first needs receivers to tell a sender that they repaired its batch, which is a change of the wire format, and was not tried.

A review found that a faulty relay could also make all others look silent, because silence was measured in received shards, and could hide the loss of a sender's own broadcast.
Silence now counts the times that over half of the stake has relayed, and an own shard counts only from its relay.

## The ten-times-peak test

It failed in 3 of 48 runs, with 102 to 109 MiB against its limit of 100. Its second sample of the heap comes just before or just after a block, and before it the validators hold a round's batches.
An eighth of that heap was the client's: each waiting request kept the buffer of its last transaction's base64 form. Without it, 32 runs took 53 to 86 MiB.

## A dead firm on shared links

`site-restart-48` had a worst second of 36, 13 and 3 s in three runs. The trouble began six seconds after the kill, not at the return. Five firms now relayed all shards, and
still sent them to the sixth. That put 8 times the load on each uplink instead of 6.7, which was its whole rate. The queue looked like jitter, so parity rose; forwards
then missed their deadline, and the small batches kept the links full for the rest of the run.

The transport now sends no data to a silent minority, which leaves 6.4 times the load. Seed 17420000, cut to 45 s, went from 16.5 and 21.1 s to 3.2 s. Lowering the capacity's
floor to 1.2 times the calm load had changed nothing. The rule is off while no quorum is reachable: pings find the returning side up to 2 s after a heal, and the drain starts sooner.

## Floods of valid batches

In the simulator, 20 to 30% of stake floods 8 MB/s of valid batches, which is above the links' or the CPUs' rate. In 6 of 64 seeds an honest firm's p99 was 8 to 16 s.
Each flooder stays under the test for an overrun, every receiver sheds other batches, and proposals list some that voters must fetch. Relisted batches on links of 60 Mbit/s do the same.
Three changes were tried on those six seeds, and none was kept:

| Change | Seeds that still fail |
| --- | --- |
| The batches of a sender that was shed here need 80% of stake | 6 |
| Batches that wait for a worker count towards an overrun | 5 |
| While any broadcast is late, refuse every sender that is over its weight's part | 6, at 15 to 22 s: an honest gateway is over its part too |

Relays that echo only to the sender cost up to 9 s once, at the attack's start. The sender sees its shards come back, so it sends the batches in flight again only at the loss timeout.

## Slow shared links

Generated scenario 305 offers 40,000 transfers/s to links of 12 Mbit/s. Its rounds took up to 19 s, three times in a row: voters pulled their missing
batches while the broadcast added more. Later the queues sent what had expired, because they knew only the head's timestamp.

| | Certified | Median p99 of the last 10 s (usual 2.8 s) |
| --- | --- | --- |
| Before | 3,159 | 4.6 s |
| The broadcast pauses behind a late round, and queues estimate the ledger's time | 6,539 | 3.0 s |

The two changes were not measured apart.

## The client in a drain

In `recovery-24`, the largest firms' clients left their own validators in the third block after the heal, which had none of their transfers yet. They then
sent new transfers to other firms' validators for 30 s, and those deferred them as retry copies: 15 s of wait for transfers sent after the heal. Outcomes that came over
200 ms after a block had the same effect without any fault. The client now waits twice as long after a halt, and returns if the outcomes follow within a second.
