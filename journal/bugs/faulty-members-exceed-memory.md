# The memory bounds add up to more than 4 GiB (fixed in protocol version 5)

- **Found by** a model's reading. It is a sum of bounds, and was not shown on real processes.
- **Cause.** Each bound was compared with the documented 4 GiB by itself, and an execution's was underestimated. One of 1,048,000 transfers of 200 bytes measured 940 MiB:
  495 for its decoded batches, and 445 for its result. `EstimateBytes` gave 905. A transfer without a reference measured 323 bytes in a pending batch, and 446 in the result.

| Change | Effect |
| --- | --- |
| Protocol version 4 halves a block's entries, to 524,288 by default | An execution takes 512 MiB instead of 864 |
| `Require` counts entries as well as bytes | A faulty manifest made a validator pull and decode 3.7 million entries, 1.1 GiB, before execution refused it |
| The garbage collector's headroom falls from 30% to 10% near 4 GiB | A live heap of up to 3.6 GiB fits |
| The data plane knows the entry limit | The proposer cut its manifest in arrival order, so one sender of small transfers could delay all others, and the censorship rule took the cut block for one with room. A lower limit would have made both easier to reach |

| Bound, in MiB | Before | Version 4 |
| --- | --- | --- |
| Two running and two kept executions | 3,456 | 2,048 |
| The API's pools | 1,536 | 1,536 |
| **Heap of these, with the collector's headroom** | 6,489 | 3,942 |
| The validator's own proposal | 864 | 512 |
| Uncertified batches after large blocks | 2,066 | 2,066 |
| **Heap of all** | 10,299 | 8,010 |

The first sum had 640 for the uncertified batches, and a heap of 6,156. A second reading found two omissions. Past 640, a receiver still accepts the firms within their shares, which is about 320 more.
And the charge is the larger of a batch's bytes and 256 for each entry, while its memory is its bytes plus about 295 for each entry: 2.15 times the charge for transfers of 256 bytes.

Executions share batches with each other and with the uncertified ones, so the sums overstate. They omit a downloaded block, a parent that its child keeps reachable, pulled batches and the caches.

| Option | Why not |
| --- | --- |
| 262,144 entries | Five executions, the pools and the uncertified batches are still over 5,000 MiB live. The default limits would no longer carry the 250,000/s of capacity.md |
| One running and one kept execution | Overlapping rounds need a block and its child at once |
| Charge a batch its whole memory | It would halve the transfers that honest senders may have uncertified, to less than two blocks at 250,000/s, and the sum stays above 4 GiB |
| Smaller API pools | The members' pool is what four firms' documented limits need |
| One budget for the API, executions and batches | It would meet the bound, but lets faulty proposers cause refusals of honest firms' requests. Not built |

**Cost.** A default block carries at most 262,000 transfers/s, so a backlog at 250,000/s clears slowly. `capacity-4-files` was not measured again. An overdrawn firm reaches each
allowance stage after half as many entries. A live heap of 3 to 4 GiB is collected up to three times as often.

## Version 5

The first test failed once the state table existed, with 5,649 MiB. It took the size of an entry from a block of one transfer, whose three allowance counters then counted for every entry. That was an error of the
estimate, but the sum also omitted real memory: a reservation's three state rows, the index's retained blocks, the queue of submissions and the caches. The test now takes the difference between two entries and one, for a reservation, and adds the rest.

| Bound, in MiB | 160 MiB and 524,288 entries | 40 MiB and 81,920 entries |
| --- | --- | --- |
| Four executions and the own proposal | 3,292 | 574 |
| Uncertified batches and submissions | 2,204 | 654 |
| Four blocks that the index retains | 1,168 | 182 |
| Filters and caches | 477 | 477 |
| The API's pools | 1,536 | 1,536 |
| **Heap, with the collector's headroom** | 11,280 | 3,765 |

Of the rise from 8,010 to 11,280 MiB, about 1,020 are the fuller count: the same sum for plain transfers is 9,030. **The other 2,250 are a real increase in version 5,** because a reservation takes 1,120 bytes
of an execution, and a plain transfer 736. At long intervals, four executions and the API's pools alone are now 4,416 MiB live, whereas their heap was under 4 GiB in version 4. Counting a reservation twice in the entry limit would undo that. Not built.

**At intervals under 1 s, the second column is now the default.** A block of 250 ms needs an eighth of the entries for the same rate, and keeps a quarter of the bytes for large transfers. Allowances keep the long rounds' full block,
so their tolerance does not change with the interval. The cost is a step at 1 s: rounds of 999 ms carry 65,000/s by default.

| Option | Why not |
| --- | --- |
| 48 MiB and 98,304 entries at every interval | Built first. It meets the bound with a higher charge for small transfers, but 2 s rounds then carry 41,000/s instead of 254,000 |
| For 2 s rounds, pools that yield to the ledger's live heap | By the first column, the ledger alone has 7,141 MiB |
| For 2 s rounds, fewer executions and a charge of a batch's whole memory | Three executions, one block of batches and the retained blocks are still over 4,000 MiB without the API |

The data plane's least charge for a held entry follows the block limits: 512 bytes in short rounds, and about 256 otherwise. With 512 at every interval, senders of small transfers paused at 328,000 uncertified entries, which is less than one long block.

The runtime also gets a soft limit of 4 GiB or the cgroup's limit, less 128 MiB, because it retains free pages above its heap goal. The limit is lifted once the live heap leaves under 10%, so that a host with raised block limits does
not collect continuously. In a smaller cgroup the API's pools shrink to as little as 384 MiB, which keeps the bound down to about 2.8 GiB. Below that the validator warns.

All of this is a sum of estimates. No process was driven to these bounds, and none ran in a limited cgroup.

## One limit at every interval

The goal is 20,000 transfers/s with peaks of 40,000, so no default needs half a million entries. Version 5 now has 40 MiB and 98,304 entries at every interval, and `AdaptToInterval` is gone with its step at 1 s.
The test's sum is 657 MiB of executions, 654 uncertified, 219 retained, 477 of caches and 1,536 of API pools: a heap of 3,897 MiB with the headroom. With 48 MiB it exceeds 4 GiB by calculation. Counting a reservation twice was not needed, and would have halved the rate of instant payments.

**Cost.** A default block of 2 s carries 40,960 transfers/s, or 40,000 of 524 bytes, so a backlog at that rate does not clear. Allowances keep their margin of 507,904 entries.
A network that needs more sets `block_limits` in its genesis state or by governance, as the capacity scenarios now do with `block_mib`. Their bound is then about 12 GiB at 216 MiB, by the same sum.

**Tests.** `TestExecutionsAtTheBlockLimitFitTheDocumentedMemory`, which now runs at 2 s rounds, `TestBlockLimitsShrinkWithVersion5UntilGovernanceRaisesThem`, `TestRequireRejectsAManifestAboveTheEntryLimit` and `TestSendersShareTheEntryLimitOfABlock`.

## The buffer of catch-up

- **Symptom.** In a unit test, unverified manifests made the pipeline hold 2 GiB with a buffer of 32 MiB.
- **Cause.** A faulty peer can list the same recently certified batches at each of 128 heights, and each is read from the disk again. A load counted for the mean download, as little as 4 KiB, and only downloads waited for room.
- **Fix.** A load counts as the largest batch until it ends. A loaded batch counts for half of its length instead of a quarter, so the pipeline holds at most twice its buffer.
  Over 10 seeds, the lag in `TestOutpacedSiteFetchesItsMissingBatchesFarAhead` is 8.2 s instead of 8.1 s. With the whole length it was 11.8 s on one seed, above that test's limit.
- **Test.** `TestUnverifiedManifestsOfLargeLocalBatchesStayWithinTheBuffer`.
- **Open.** The sum above has never included this buffer. By calculation it holds up to 192 MiB of encodings, about 410 MiB when parsed, and a faulty sibling can delegate as much again. The sum leaves 70 MiB.
  A validator that downloads blocks should run fewer executions than the sum counts, but nothing measured that.
