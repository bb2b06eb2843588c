# Calls that never return keep an archive unusable

- **Found by** a model's reading, and reproduced with a store that blocks.
- **How it showed.** After 16 reads had hung, every further one of that class timed out, although the store answered new calls. That needs a hung mount that is detached and replaced. One that recovers ends its calls.
- **Cause.** A system call cannot be cancelled, so it keeps its slot. A hung upload likewise keeps the directory's lock.
- **Fix.** A hung call loses its slot a minute after its timeout, and that delay doubles with each full set of hung calls. Uploads have one such slot instead of the lock. Freeing the slot at the timeout would
  turn a long outage into a crash, because each hung call holds a thread and the Go runtime ends a process with 10,000. With doubling, a year's outage holds about 2,300.
- **A fault of that fix,** found by a model tester as `change-second-archive-hang-recovers-late`: the delay never fell, so each later hang lasted twice as long. A call that returns now resets it, and a limit of 48 hung calls for each slot bounds the threads.
- **What remains.** After a long hang, the new mount can stay unused for as long again.
- **Tests.** `TestReadsResumeOnceAHungMountIsReplaced`, which was expected to fail, and `TestLongHangHoldsFewThreadsAndEndsWithinItsOwnDuration`.
