# A backlog at another firm's validator drains at 640 transfers/s

- **Found by** a model tester, on real processes.
- **Symptom.** 60,000 transfers that a fallback accepted during a halt took 100 s on an idle ledger.
- **Cause.** A validator became a sender only by the rate of submissions, which had passed when the deferred transactions were released. They all left as forwards, whose rate is limited.
- **Fix.** It also becomes one when that limit, or the largest window, holds its queue back. The drain takes 9 s.
- **Not chosen:** becoming a sender once released bytes have waited a round. After a halt that holds at every validator with retry copies, and the forward window exists to keep those from all broadcasting.
- **Test.** `TestBacklogThatOutlastsTheForwardRateLeavesInOwnBatches`. **Cost:** none measured.
