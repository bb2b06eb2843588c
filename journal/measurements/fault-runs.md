# Fault runs on real processes and machines

## Simulator

At 22aa8dc, seeds 1 to 1,000,000 of `TestRandomScenarios` certified 9,595,002 blocks with no violation, and so did
seeds 1 to 16 with 2,000 validators. An earlier run had found a halt at seed 231002: a lagging validator kept only the
height of a commit quorum far ahead of it. It was fixed in c05dc29, and the million seeds were run after that.

## Generated scenarios

`dovetail-lab generate --seed N`, each on one 8-core machine, with 8 to 40 validators: seeds 1 to 24 at 2281bf3 and
seeds 101 to 124 at 22aa8dc. None had a violation or an unresolved transfer. Some draw an expiry of 8 s, so transfers
expire during a halt, and the report's p99 is then infinite.

## Faults from outside

At 22aa8dc, 32 validators on 8 machines ran the network and load of `crashes-120.json` (seed 301, 190 s, 1,000
transfers/s) with `dovetail-lab validators` and `dovetail-lab load`. The machines' operator interface applied:

1. a partition of four machines from the other four, for 15 s;
2. a power loss on all eight, which dropped unsynced writes, and a restart 4 s later;
3. the replacement of one machine by one with an empty disk, which took 97 s.

All 202,976 transfers were certified, with no violation. The longest gap between blocks was 17.5 s, at the partition.
The replaced machine lost its history and sent its whole load again, so the run's latencies mean nothing, and what its
clients saw before the replacement was not checked.

## Fuzzing and the race detector

All 34 targets ran for 10 minutes each at a1fe68f, and all 36 at 91003cf, with no failing input. The first attempt
stalled in input minimization; `-fuzzminimizetime 20x` cures that. In the second run three targets exited with
`context deadline exceeded` at the time limit itself, with no input recorded. CI runs `smoke.json` with the race detector.

## At 1129dce

- Seeds 1 to 1,000,000 certified 9,724,400 blocks with no violation. Generated seeds 201 to 221 had no violation and no
  unresolved transfer. `FuzzStoredFormats` gained the list of pending batches; the other decoders did not change.
- `byzantine-120` ran five times:

| Where | Seed | Longest gap under a behavior | Censored firm's p99 | Violations |
| --- | --- | --- | --- | --- |
| One host | 109 | 3.3 s | 5.5 s | none |
| 8 machines, 12 s drain | 109 | 2.9 s | 6.6 s | 18 transfers unresolved at the end of the drain |
| 8 machines, 12 s drain | 509 | 3.2 s | 6.2 s | 9 transfers, likewise |
| 8 machines, 60 s drain | 109 | 2.9 s | 5.8 s | none |
| 8 machines, 60 s drain | 509 | 2.6 s | 7.3 s | none |

The scenario allows 60 s. The 12 s drain was chosen to save machine time, and the two runs were repeated with the default.
They show a real weakness that has no target: for 20 s after the twins' partition heals, rounds take 5 to 8 s. Each half
probably has to pull hundreds of small batches from the other, 32 at a time, under 300 ms of jitter. A limit on the batch
count of a proposal after a stall is the next thing to try.

One more run on one host at 633acef had no violation, a longest gap of 2.9 s under a behavior, and 5.9 s for the censored firm.
