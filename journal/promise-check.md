# An independent check of the promises

## Problem

The lab's checker imports the validator's own `protocol`, `client` and `verify` packages, so a mistake that they share is
invisible to it. The promise check was written by a model that wrote none of the validator, from the documents, the
JSON types and the TypeScript verifier. [docs/guarantees.md](../docs/guarantees.md) has its command and its rules.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| What is the true ledger? | A lookup of every signed ID after the last expiry. The entries must fill every certified position | Blocks are served without their transfers. A run's own acknowledgements would miss transfers whose responses were lost |
| How to partition? | `ip rule ... blackhole` by UDP port, in a private network namespace | nftables was not installed. The sender gets an error instead of silent loss, which the lab's shaper covers |
| Who starts the validators? | The check, after `devnet up` has created the network | Only a parent sees an unrequested exit, which the `no_crash` rule needs |
| How to clean up? | A supervisor kills the worker's process group. The worker does it if the supervisor dies | After SIGTERM and after SIGKILL of the supervisor, no process and no directory remained |
| Which histories are altered? | Copies of a real 10 s run, with 37 alterations for the 20 rules | A synthetic history has no valid certificates, and would encode the checker's own assumptions |

## Runs

7 validators with 500 ms rounds, on a shared 32-vCPU machine whose load average was between 3 and 30. "Resumed" is the time
from the end of a fault to the first block with a later timestamp, and "everywhere" the time until all validators showed one.

| Build | Seed | Duration | Faults | Requests | Blocks | Entries | Resumed: median, max | Everywhere: max | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fix below | 1 | 60 s | 17 | 51,006 | 116 | 13,472 | 0.28 s, 2.5 s | 2.5 s | **23** |
| With the fix | 1 | 60 s | 16 | 50,250 | 114 | 13,537 | 0.29 s, 2.6 s | 3.1 s | 0 |
| With the fix | 2 | 150 s | 37 | 136,870 | 256 | 32,339 | 0.37 s, 2.9 s | 4.3 s | 0 |
| Working tree at 7a371c6 | 3 | 150 s | 40 | 127,166 | 270 | 33,043 | 0.43 s, 2.4 s | 3.8 s | 0 |
| Working tree at 7a371c6 | 4 | 150 s | 39 | 134,468 | 264 | 29,728 | 0.37 s, 2.7 s | 4.2 s | 0 |
| `MayShowHead` always true, on purpose | 1 | 30 s | 9 | 25,051 | 64 | 7,056 | | | **35** |

In seeds 1 and 2, the slowest resumptions followed a kill of all validators with wiped or corrupted disks. The last row shows
that the check finds a real defect: restored validators showed height 1 after height 24, and `append_only` failed.

## The violation

The first run broke `append_only` 19 times and `min_height` 4 times. An `id_conflict` outcome put the height of the ID's
first entry in `height`, which in every other outcome is the validator's head. So a validator that had shown height 7
answered a request with `min_height=7` with `"height": 5`. No money or position was wrong, and the Go client, which
keeps the maximum, was unaffected. A client that compares heights would have seen the ledger shrink.

Exempting that code in the checker was the other option, but every client would need the same exemption. The outcome now has
the head's height, or none if the head is below `min_height`. `detail` still has the entry's position.
`TestIDConflictNeverShowsHeightBelowHeadOrMinHeight` is the regression test.

## Not checked

Faults do not overlap, except for those combined in one fault type. A killed process keeps its unsynced writes, so this is no
test of power loss. All validators are honest, and there is no governance, stream, TLS or link delay.
