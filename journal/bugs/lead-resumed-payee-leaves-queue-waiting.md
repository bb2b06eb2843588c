# Funded queues did not wake after `resume_firm`

**Found by** a model tester.

**Symptom.** Of 1,000 funded payments to a resumed firm, 800 were still queued 64 blocks later.

**Cause.** A payment to or from a suspended firm is no candidate, so its account got a wake balance that no credit reaches. Only the sweep, at 64 accounts in 32 blocks, came back to it.

**Fix.** In version 6, `resume_firm` gives each firm a wake count: the length of its sweep list. Blocks move that many accounts to the ready list, 128 at a time.

**Rejected.** A sweep in every block needs no new state, but rewrites 128 rows in each block for as long as any queue exists.

**Test.** `TestResumptionSettlesEveryFundedQueueAtTheRateOfTheReadyList`, which also shows the old result under version 5.
