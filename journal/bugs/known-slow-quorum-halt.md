# A quorum that needs a slow validator never finishes

Scripts: `known-slow-quorum-halt` (from consensus-timers.md) and `core-slow-disk-halts-ledger` (a model tester).

**How it showed.** With one of four validators down and another on a link of up to 3 s, or with a 2.5 s `fsync`, periods failed without end.

**Cause.** Timers followed only the round trip of a third of stake and the local disk. The fast validators timed out before the slow one's prepare vote
arrived, and a validator that has timed out may not commit.

**Fix.** `consensus/extension.go` postpones the timeout vote by an extension that follows the measured time to a quorum. One of the measurements, from a partial timeout quorum to the full one,
exists in every failed period and depends on nobody's timers, so it does not feed on itself. Periods 4, 8, 16 and so on are long regardless. Faulty stake that a quorum needs can inflate
the extension to its limit of a minute, so a validator that returns announces that, with the status request that a restart sends, and its peers suspend the extension. No message format changes.

| Option | Result |
| --- | --- |
| Only long periods, every k-th | By reasoning: each round would have to reach one, blocks are empty from period 8, and the stall tests need a mean period under 4 s |
| A second timeout phase, so that the slowest needed validator ends the period | By reasoning: needs new messages, and does not help a quorum that is slow as a whole |
| The median of three periods, without slow decay | With 5 s for every execution, the mean interval was 24 to 34 s. With the decay it was 11 to 13 s |
| Counting the last step's own delay as a sample | Each split doubled the extension: one simulated run in 400 had a gap of 136 s |
| Only waits for quorums as samples, times four | The slow validator kept short timers, and the others waited out periods that it had left. The script's longest gap was 26 to 62 s in 8 runs |
| A last step that votes by priority | The slow validator kept voting for its own block, whose batches the others could not fetch. The gap exceeded 45 s in 3 of 47 runs. With a last step that joins the leading proposal it is 14 to 40 s in 20 |
| No suspension in period 0, and none for a peer over its response budget | Stall seeds 2034 and 5767 exceeded 10 s |

**Cost.** While the extension is above 0, a period that cannot succeed takes that much longer. Period 4 gains 2 s and period 8 gains 4 s. A validator's return delays a slow quorum by 15 s and
two periods. Faulty stake that a quorum needed, and that then votes promptly while no stake returns, leaves an extension that falls by a quarter in each period. A validator that is short of
CPU time suspends nothing. The benefit needs over two thirds of the voting stake on this release, since a third that times out ends a period.

**Tests.** `TestLedgerAdvancesWithSlowQuorum`, `TestExtensionsStayShortOnALinkWithJitter`, `TestLastStepJoinsTheLeadingProposal`, `TestReturnOfAbsentStakeEndsTheExtension`, and `TestRandomStalls` unchanged.
