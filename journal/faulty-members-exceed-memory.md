# The memory bounds add up to more than 4 GiB (open)

- **Found by** a model's reading. It is a sum of bounds, and was not shown on real processes.
- **Cause.** Each bound was compared with the documented 4 GiB by itself, and an execution's was underestimated. One of 1,048,000 transfers of 200 bytes measured 940 MiB:
  495 for its decoded batches, and 445 for its result. `EstimateBytes` gave 905.

| Bound | MiB |
| --- | --- |
| Two running and two kept executions, each of 160 MiB and 1,048,576 entries of 704 bytes | 3,456 |
| The API's pools | 1,536 |
| The garbage collector's 30% | 1,497 |
| Sum | 6,489 |

The sum omits the validator's own proposal, a downloaded block, a parent that its child keeps reachable, other uncertified batches, and the caches.

| Option | Why not |
| --- | --- |
| One running and one kept execution | Overlapping rounds need a block and its child at once. Those two and the API's pools are already 4,243 MiB |
| Smaller API pools | The members' pool is what four firms' documented limits need, and four executions alone are 4,493 MiB |
| Both | Fits the sum only without the omitted parts, and a large proposal would delay every other validation. Not built |
| A lower limit on a block's entries | Fixes the cause, but changes which blocks are valid, so it needs a protocol version. Not built |

**Remedy.** `set_block_limits` with 16 MiB allows 372,827 entries, so the same sum is 3,382 MiB. Such a block holds about four rounds of 4,000 transfers/s of 500 bytes.

**Test.** `TestExecutionsAtTheBlockLimitFitTheDocumentedMemory` is expected to fail.
