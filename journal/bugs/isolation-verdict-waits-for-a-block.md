# A validator that no quorum hears can stay ready for 6 s

**Found by** a model, when protocol version 6 changed the genesis hash of the tests' network, and so its seats.

**Symptom.** Over four validators and four phases of the round, `/readyz` failed after 2.7 to 5.95 s. 9 of 32 cases took over the promised 4 s.

**Cause.** The verdict needs a block that was proposed after the first unanswered ping. That can be a round later, and later still if the isolated validator has a seat. It then waits up to 3 s more, in case the block ends a halt.

**Not fixed.** The wait could end at once if the transport told peers that it hears, and that ignore its pings, from those that it does not hear. That is untried.

**Test.** `TestIsolationIsReportedWithinFourSecondsAlsoIfItDelaysTheRound` is expected to fail. An earlier one searched for a case in a running cluster, and found none in some runs after later changes to consensus, so the share of slow cases may have fallen.
