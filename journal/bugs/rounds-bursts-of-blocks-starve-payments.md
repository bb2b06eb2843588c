# Payments stay pending while blocks come in bursts

- **Found by** a model tester, on real processes. It was a regression of release 0.5.
- **Symptom.** A validator that the quorum needed ran for 0.12 s in every 3 s. Up to 91 of 200 payments stayed pending while 70 blocks were certified.
- **Cause.** The first block of each burst was overdue, and each overdue block restarted every timeout, and the wait before a batch is listable. The report that a validator is not heard and the censorship rule had the same fault.
- **Fix.** Only the first overdue block after a wait's start restarts it. A block is overdue 1 s after the second longest of nine rounds, instead of the median. All payments settle, within 15 s.
- **A failed attempt.** With the first rule alone, the simulator's p99 stayed at 44 s: senders pause in an overdue round, so they sent for only a third of the time, and never while the quorum could answer.
- **Test.** `TestTimeoutsFireUnderAnyPeriodicPatternOfBlocks`, and the stalls of `TestRandomScenariosAtLimits`.
- **Cost.** After two long rounds within nine blocks, a third pauses the senders later; their windows still stop them. Deferrals keep their own bound of three overdue blocks.
