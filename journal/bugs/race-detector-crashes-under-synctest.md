# The race detector crashes in tests with virtual time

Found by a model, in `go test -race` of the connector and the mempool. The fault is in Go 1.26's runtime, and no program of Dovetail is affected.

**Symptom.** At times a test binary ended with SIGSEGV and no report of a race.

**Cause.** A `testing/synctest` bubble has one race context for all its timers. A goroutine that starts or selects on an expired timer runs it at once, with that context (`timer.unlockAndRun`).
Two such goroutines then share a state that ThreadSanitizer keeps for one thread. Outside a bubble, each processor has its own. Go's issue 78156 reports a similar failure.

| Experiment | Result |
| --- | --- |
| Four goroutines receive from `time.After(0)` in a bubble, with `-race` and no code of Dovetail | 3 of 3 runs crash in ThreadSanitizer |
| The same without `-race`, without the bubble, with `time.After(1)`, or with `-cpu 1` | 0 of 3 each |
| The mempool's tests with `GOMAXPROCS=24` on 6 cores, and a runtime that prints each concurrent use of that context | The first such use is followed by the SIGSEGV, in `__tsan::SlotLock` below `timer.unlockAndRun`, from the timer of `statesync.RunCompactor` |
| That build with `-cpu 1` three times, and with `GOMAXPROCS=4` twice; the connector's tests once | No concurrent use, and no crash |

**Remedy.** Use `go test -race -cpu 1`. The validators have many timers that may have expired, which is valid Go, so they were not changed. CI uses the race detector only on real processes, which have no bubble.
