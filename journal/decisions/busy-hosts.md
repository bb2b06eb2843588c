# Why a busy host's backlog lasts

**Problem.** With 124 validators on one host of 32 cores, a series of faults that left a quorum built a backlog that lasted for minutes. The suspect was the catch-up window.

**Method.** 40 validators at 2,300 transfers/s on 8 cores, with the same faults, and a temporary log of each repeated transaction with its cause. The machine was shared, with 4 to 18% steal time, and
equal runs had a p99 of 7.5 and 20.6 s. So the real runs found the mechanism, and the simulator compared the remedies.

## Cause

**Late transactions were sent again, and the copies took the spare CPU time.** In one run of 151,000 transfers, 26,300 forwards missed their deadline of 0.76 s, and 22,500 copies were in a second batch. So 85% of the misses were spurious.
In bad seconds the load doubled. Every validator decodes, verifies and stores each copy, which delays the next forwards. Once transfers wait 5 s, clients' retries add to that, and the state sustains itself.

The rules for a shortage of CPU time were off: **at 98% of those misses the timers were on time,** while a validator was runnable without a core for 70% of the time. The kernel runs a thread that wakes briefly at once, and its workers later.

## Remedies

`TestBacklogOfBusyHostsEndsWithItsCause` has 40 validators, five on each core, with three faults. A run is counted as collapsed if over 1% of some 10 s of its transfers have no outcome at its end.

| Eight seeds | Costs times 1.7 | 1.85 | 2.0 | Batched bytes for each payload byte, at 2.0 |
| --- | --- | --- | --- | --- |
| Before | 1 collapsed | **8** | 8, mostly before the first fault | 1.60 to 1.83 |
| A forward's deadline follows the measured flights, late ones included | | | 8, later; here and above with a fourth fault and 30 s more | 1.23 to 1.54 |
| **And a wait for the workers counts as congestion for 8 s** | 0 | **0**; p99 at most 8 s | 5 | 1.07 to 1.25 |

In a real run with the first remedy, and more steal time, 7,500 forwards missed their deadline instead of 26,300.
One last pair of real runs, on tmpfs and with 5 to 7% steal time, collapsed in neither version, so **the gain is not yet shown on real processes.** The p99 was 6.6 s before and 7.1 s after, and the host 91 and 85% busy.
`small-firms-outage-40` still misses its bound, with a worst second of 10 s against 16 s, in one run each.

| Tried at 2.0, and not kept | Collapsed |
| --- | --- |
| The workers' wait counts as timer lateness, which starts all rules for a shortage of CPU time (without the second remedy) | 7 |
| A stated backlog also counts as congestion | 5 |
| Every timeout also grows with the workers' wait | 3, which is within the variation |

**Catch-up** had the same blind spot: its window closed on a delay that was a wait for a core, and its floor applied only with late timers. The floor now applies to any delay without loss, at 2.5 times the ledger's rate and at most a third of the link.
In `TestValidatorsOnABusyHostGainOnTheLedger` the mean lag is 1.6 s instead of 50 s. At 4 times, a firm's busy link queued for 86 ms instead of 40.

**Admission** [had two openings](../bugs/limit-deferrals-bypass-admission.md) that let a gateway take 30 MB in a bad second.

## Wrong guesses

- That catch-up was the main cause. The collapse also starts with no fault at all.
- That a restarted gateway needed 24 s to catch up. The scenario paused it again; alone it needed under 6 s.

**Cost.** After a slow period, a dead batcher is noticed up to three times later, for some seconds.

## What remains

- The runs that still collapse have under 10% of copies, and hosts that are 88 to 94% busy. Their slowest third of stake is at its CPU limit while others catch up.
- A copy's signature is verified again. Skipping that would make copies about a third cheaper.
- The first miss of each validator is still spurious, and returns all its later forwards to that batcher. Only a validator that forwards learns the flights.
- The lab's basic client repeats each late transfer at a random validator every 5 s. In a collapse those submissions take a large part of the CPU time, and admission does not see that.
- The capacity falls to 1.2 times the baseline load on one long wait for a worker, so a backlog drains at a fifth of the load at first.
