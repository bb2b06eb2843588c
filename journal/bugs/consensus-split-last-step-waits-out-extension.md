# A split last step waits out the extension

Found by a model's reading, and then reproduced in the simulator. It is a regression from the fix in known-slow-quorum-halt.md.

**How it showed.** A needed validator had a 5 s `fsync`, and was then cut off for 40 s. With everything healthy again, 44 of 200 seeds gave no block for 14 to 39 s. With 16 validators, 118 of 200 did.
A one-way partition and loss had the same effect.

**Cause.** Both sides had voted in every committee step, for different proposals. Nobody may vote again, so the period could only time out, and that waited for the extension of the slow phase.

**Fix.** A period loses its measured extension once no block can reach the threshold, even with the expected seats of the validators that have not voted and are not absent. The last step also starts once the step before has all of its votes.
Now 0 and 1 of those 200 seeds exceed 14 s, the latter by 0.2 s.

| Option | Result |
| --- | --- |
| End it once the last step has the seats for a quorum over all blocks, or the votes of a stake quorum | By reasoning: faulty stake could then end every period before a needed slow validator votes |
| Look only at the last step | With 5 s for every execution, 10.2% of rounds needed a second period instead of 5.1%, because step 0 ends last. With both steps, 5.5% |

Two related causes showed in the same runs:

- A slow validator voted for its own block in the last step while it was still fetching the leading one, or because its long timers left it no extension. It now waits for the leading one whenever quorums are slow.
  `TestLastStepJoinsTheLeadingProposal` went from 22 of 442 rounds to 6 of 444, with a limit of 5%. That test runs in simulated time from fixed seeds, so it cannot fail by chance.
- A validator that returns to a parent on which it has begun the round may not vote in period 0, and has dropped its proposals. That period now has no measured extension, and seats for a block that has
  become too old do not count. After a round trip of 24 s, which no probe samples, 7 of 200 recoveries took over 14 s before, and none after.

**Cost.** None measured: with a quorum that stays slow, mean intervals fell or stayed equal.

**A narrow split** among validators without seats still waited for up to a minute. [Tick votes](../decisions/tick-votes.md) replaced these rules, and ended that.

**Tests.** `TestLedgerResumesAfterASplitLastStep` and `TestLedgerResumesAfterANarrowSplitAmongSmallValidators`.
