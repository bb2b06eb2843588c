# A 404 named a height at which the payment had settled

Found by a model tester.

**Cause.** The text had the client's `MinHeight` at the time of the response, which other requests had raised since the lookup. Other texts with "up to height" had the same mistake.

**Fix.** Each states the height that was known before its lookup, which that lookup demands of the validator. It may be lower than the validator's head.

**Test.** `TestAbsenceNamesNoHeightAfterItsLookup`.
