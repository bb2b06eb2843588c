# A crash loop halts a slow quorum

Script: `consensus-restart-loop-halts-slow-quorum`, by a model tester.

**How it showed.** A needed validator had an 11 s `fsync`, and another with 31% of stake was killed just after each start. No block came for minutes.

**Cause.** Each start announces a return. Every 45 s that suspended the extension for 15 s and cleared its estimate, and the other 30 s did not suffice to measure it again and complete a period.

**Fix.** Each return of a validator doubles the interval until its next one counts, up to 16 times. Ten minutes without one reset that. The limit applies to faulty stake too.

**Cost.** When a validator finally stays up after several returns, a period that cannot succeed may wait out its extension, for at most a minute.
The first returns still count, so the first block took 179 s, against 69 s with that validator down. The next took 77 s, as without the loop.

**Test.** `TestCrashLoopDoesNotHaltASlowQuorum`.
