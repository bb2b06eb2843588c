# After any late block, a firm at a fallback waits 2.7 s more

- **Found by** a model tester, in the lab.
- **Cause.** Other firms' transactions were deferred until their firm had had time to state a backlog, however briefly the block had been overdue.
- **Fix.** That wait is at most half of the time for which the block was overdue, as the tester proposed.
- **Test.** `TestOtherFirmsTransactionsWaitBrieflyAfterABrieflyOverdueBlock`.
- **Cost.** After a halt of under 6 s, more retry copies can be forwarded. The batcher drops them.
