# Long timers outlast the congestion that caused them

Script: `consensus-long-timers-outlast-congestion`, by a model tester.

**How it showed.** After 50 s with 9.7 s of delay on every link, the first block took 28 s on perfect links. Two late probes could stretch a period to 95 s.

**Cause.** A period's timers were fixed on entry, from the probes of the two periods before it, and lost priorities are not sent again. The extension would have added up to a minute.

**Fix.** A long period probes again every 4 s. Once a quorum answers in a quarter of the slow round trip, the timers are computed again and the extension is suspended. The suspension comes at
most once in 5 minutes, because faulty stake beside a slow minority could cause it at will.

**Cost.** Up to 128 status requests every 4 s in such a period, except from a validator that is short of CPU time. A large network needs several probes to cover a quorum.

**Tests.** `TestLedgerResumesSoonAfterCongestionEnds`, `TestPromptRepliesShortenTimersThatLateRepliesStretched`.
