# An observer with a hung disk stays healthy

**Found by** a model tester, in 2 of 2 runs.

**Cause.** The monitor of syncs that fails a validator's `/healthz` after 30 s is not installed in an observer.

**Not fixed,** and no test shows it yet.
