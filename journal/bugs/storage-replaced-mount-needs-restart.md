# Calls that never return keep an archive unusable

- **Found by** a model's reading, and reproduced with a store that blocks.
- **How it showed.** After 16 reads had hung, every further one of that class timed out, although the store answered new calls. That needs a hung mount that is detached and replaced. One that recovers ends its calls.
- **Cause.** A system call cannot be cancelled, so it keeps its slot. A hung upload likewise keeps the directory's lock.
- **Not fixed.** Each hung call holds a thread, and the Go runtime ends a process with 10,000. Freeing the slot at the timeout would turn a long outage into a crash, and a higher limit only delays the result.
  Nothing is lost: the validator keeps its blocks and votes, `dovetail_archive_failing` is 1, and a restart ends it.
- **Tests.** `TestReadsResumeOnceAHungMountAnswers`. `TestReadsResumeOnceAHungMountIsReplaced` is expected to fail.
