# Waits for endings took a validator's CPU time

**Symptom.** Three firms each held 8,000 waits at 100 ms rounds. The validator fell behind, and refused its own firm's payments. A model tester found it.

**Cause.** A regression from [removing the permit](pending-ending-waits-block-feeds.md). Every block woke every wait for its own lookup, which had been cheap only for 64.

**Fix.** One goroutine looks up the distinct keys together after a block, and wakes only the requests whose transfer has ended. It skips blocks while it is busy, so it never takes more than its one lookup at a time.

**Test.** `TestWaitForAnEndingWakesOnlyForItsOwn`.
