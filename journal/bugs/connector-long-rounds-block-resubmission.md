# Long rounds blocked resubmissions

Found by a model tester. Script: `connector-long-rounds-block-resubmission`.

**Symptom.** With 30 s rounds, the retry of a rejected message and each resubmission got `PDNG` after 10 s, and nothing was paid.

**Cause.** The wait for a marker, and the expiry of a resubmission's marker, were 10 s at any round interval.

**Fix.** Both are two round intervals plus 6 s, and at least 10 s. A request that shares the marker of others can need two blocks. The interval comes from the genesis, whose hash the client checks.

**Cost.** One read of the genesis in a connector's life. With long rounds, a connector without a quorum answers `PDNG` later, after up to 126 s.

**Test.** `TestResubmissionSettlesAtLongRoundIntervals`, at 12 s and 30 s. The test cluster's start times out at 60 s.
On four real validators with 60 s rounds, a retry and a concurrent pacs.028 got `RJCT AM04` after 61 and 119 s, and the resubmission settled after three rounds.
