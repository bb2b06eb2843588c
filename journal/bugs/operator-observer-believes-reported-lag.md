# One false number made an observer unavailable

**Symptom.** A faulty second validator reported `lag_blocks` 1000. The observer had every block, and answered `unavailable` for as long as that lasted. A model tester found it.

**Cause.** The observer took the highest reported height and lag as certified.

**Fix.** Reports have no lag any more. A reported height counts only while the observer's own ledger advances, and only up to the rounds in its head's age. A validator's claim of a halt does not cover a head far below its own.
That age would be too low with a slow clock, as a model tester read, so the observer's time is at least the earliest of its current validators'.

**Tests.** `TestNoFalseReportChangesTheObserversFreshness` combines five states with ten reports, in both positions. `TestOnlyAllValidatorsTogetherCorrectASlowClock` covers the time.

**What cannot be fixed.** If no honest validator is current and a faulty one claims a halt, the observer marks its answers and misses a revocation. Its inputs are then those of a real halt, because nothing certifies the absence of a block.
Requiring every validator to confirm a halt would let one dead validator end all reads in a real one, and refusing access keys in every halt would end them always. A test marks it as `observer-believes-false-halt`.
