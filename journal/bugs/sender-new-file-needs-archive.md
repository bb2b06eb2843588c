# No new file was paid during an archive outage

**Found by** a model tester. Each first run of a file without `id` exited with 5.

**Cause.** It read block 1 to learn the network's first protocol version. **Fix.** It takes that from the members' genesis file.

**Limit.** The public copy lacks the version, so with it the run still reads block 1, and its error names `--unmarked-batches-closed`. **Test.** `TestNewBatchNeedsNoArchivedBlock`.
