# Slow clocks stop payments

Script: `core-one-slow-clock-stops-payments`, by a model tester. ledger-time.md had admitted the case of a slow third.

**How it showed.** A validator with 3.4% of stake was 2 minutes slow. Once the quorum needed it, it refused every other proposal, and blocks came empty from period 8.

**Cause.** A validator followed the clocks of a third of stake by at most 55 s, so that a wrong third cannot move ledger time.

**Fix.** It follows them further as far as the recent certified timestamps agree: ledger time is there already. It uses their 60th percentile and not the head, which each faulty proposer could move by 5 s.
After a restart it uses the head plus 55 s. If a third of stake is over a minute slow and the ledger is too, proposers date their blocks by those clocks, which they accepted before anyway.

**Cost.** One failed period every 5 minutes while such a validator is needed, to renew the peers' clocks.

**Not covered.** A needed validator that starts over a minute slow, after a halt of over a minute: see consensus-slow-clock-after-halt-stops-payments.md.

**Tests.** `TestQuorumMayNeedAValidatorWithASlowClock`, `TestVerySlowClocksOfMoreThanOneThirdRarelyFailAPeriod`.
