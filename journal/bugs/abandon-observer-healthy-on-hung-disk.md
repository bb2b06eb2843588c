# An observer with a hung disk stayed healthy

**Found by** a model tester, in 2 of 2 runs.

**Cause.** The monitor of syncs that fails a validator's `/healthz` after 30 s was not installed in an observer.

**Fix.** The monitor belongs to what both roles share.

**Test.** `TestObserverReportsAHungDisk`.
