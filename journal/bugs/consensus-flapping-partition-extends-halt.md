# A flapping partition lengthens the next halt

Script: `consensus-flapping-partition-extends-halt`, by a model tester. It was a regression from the fix in known-slow-quorum-halt.md.

**How it showed.** After two partitions of 25 s, a 4 s outage halted the ledger for a further 18 to 27 s.

**Cause.** The wait for a quorum across a partition counted as a sample of a slow quorum. Two of them set the median, and so extended the next periods.

**Fix.** The core cannot tell the two apart, but the transport can: a slow peer's packets keep arriving. While stake that a quorum needs is unreachable and has been silent for 4 s,
the node posts `consensus.QuorumSilent`, and the current period gives no sample. Reachability alone would not do, because a link with a round trip over 2 s fails probes too.
The event only drops samples. It suspends no extension, and touches no voting rule.

**Cost.** An outage under about 4 s still counts as a sample. A link that is slow and also silent for 4 s at a time raises the estimate later. The simulator has no transport, and does not post the event.

**Test.** `TestRepeatedPartitionsExtendNoPeriod`, which failed in 5 of 5 runs without the fix.
