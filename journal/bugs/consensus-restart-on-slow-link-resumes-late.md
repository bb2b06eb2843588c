# The extension outlasts a minority's slow link

Script: `consensus-restart-on-slow-link-resumes-late`, by a model tester. The fix in transport-slow-link-replaces-sessions.md probably exposed it; that was not bisected.

**How it showed.** A needed validator with 26% of stake restarted behind 6 s of delay each way. After the link healed, five blocks took up to 75 s. In virtual time, 3 of 12 healing times gave no block in 30 s.

**Cause.** The period in progress could not succeed, and waited for the extension of the slow phase. Probes ended an extension only if the round trip to a third of stake had been slow, and the fast validators never saw that.

**Fix.** The probes also follow the round trip to a quorum. If that was 2 s or more, and a quorum answers two probes in an eighth of it, the extension is suspended. Two probes and an eighth keep one prompt reply on a link with
much jitter from counting.
The first version recorded that round trip only while the estimate was high. The estimate can rise after the last slow reply, and 3 of 90 runs of one case still failed. Now five blocks took 2 to 17 s in 330 runs, over 20 healing times.

**Cost.** Faulty stake, or a link whose delay alternates, can make a slow quorum lose 15 s and two periods once in 5 minutes. That limit is separate from the one for a third of stake, which faulty stake could otherwise use up.
A suspension never lengthens a timer. A round trip of over 20 s is no sample, so its end is not detected.

**Test.** `TestLedgerResumesAfterARestartBehindASlowLink`.
