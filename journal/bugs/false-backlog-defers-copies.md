# A false backlog deferred other firms' retry copies

- **Found by** a model's review of the data plane. After a halt, one validator that kept stating a backlog held back every firm's copies at other firms' validators, for as long again as the halt had lasted.
- **Cause.** Copies waited for the end of any firm's backlog, so that their holders would not all become senders.
- **Fix.** They now leave through the forward window, which adds no sender. So only the backlog of a copy's own firm defers it.
- **Cost.** In the simulator's `StudyRecovery` with 240 validators, one run each, the drain went from 32.4 to 34.6 s, the refusals from 48 to 20,139, and the worst firm's p99 after the kill from 5.1 to 7.1 s.
- **Test.** `TestBacklogOfOneFirmDefersNoCopyOfAnother` fails without the fix.
