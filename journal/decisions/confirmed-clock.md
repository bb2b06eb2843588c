# A validator uses only a confirmed clock

Replaced by agreed-clock.md.

**Problem.** A process has no earlier reading that could show a wrong clock at its start. Five rules guessed from peers instead: a start check of 8 s, placeholder blocks,
elapsed-time reports, an allowance at restarts and proposals dated by slower peers. Three faults remained, and in one no rule could help: with 60% of stake at time `t` and a needed
20% at `t` minus 10 minutes, all just started, each validator has the same inputs whichever side is right.

**Decision.** The kernel has the missing input. `adjtimex` reports an error bound of 16 s until a time service has corrected the clock, and again once the clock is set.
`timedatectl` tests the same bound. An unconfirmed validator reports no time, dates no block, and takes the time of confirmed peers. The first three rules are deleted.

| Option | Result |
| --- | --- |
| Only the kernel or the operator confirms | A rolling upgrade on hosts whose kernel reports nothing halts at the first third of stake |
| A third of stake confirms too | Rolling restarts work. But when 70% restarted with wrong clocks, the ledger waited 29 s for their correction, where it had resumed within 6 s |
| **Also a tenth of stake, up to the local wall clock** | Chosen: within 6 s again. Two sources then agree that the time has been reached |
| Continue from the head's timestamp when nothing is confirmed | Not built. It never halts, but after each cold start it would settle transfers that expired during the halt |
| `STA_UNSYNC` in place of the error bound | Not built. systemd's source notes that a time service may leave it set |

**Cost.** If under a tenth of stake has a confirmed clock after a restart, the ledger waits. A warning, an alert and the diagnosis say so from the first start on such a host.
Without elapsed-time reports, a needed validator with a wrongly confirmed slow clock stops payments after a long halt, which is a known issue. Over two thirds of stake that start with a clock which their kernels wrongly confirm move ledger time.

**A declared clock keeps the start check.** At first `trust_clock` and a loopback address confirmed a clock outright, and `core-start-ahead-moves-ledger-time` failed where 78705e4 had passed it.
The configuration says nothing about this boot, so such a clock is used only if it is near the head, if no tenth of stake is silent, or after 5 s. An earlier tenth overrules it for 5 minutes.

| Option | Result |
| --- | --- |
| Wait only for a peer whose clock is near the head | By reasoning: fails after any halt over 55 s, in which no clock is near |
| Check every clock, as 78705e4 did | Not built. A faulty tenth could hold back the time of synchronized hosts, and their restarts would wait |
| Set the clock back, with no other change | The peers' reports from their own checks then confirmed the wrong wall clock again. They do not count for 5 minutes |
| A declared clock that is slow takes the later time of a third of stake | Not built. It would resume payments after a halt, but a third of stake could then move ledger time for good |

**Deleting all five rules failed** for clocks that a wrong time server confirms. The tests missed it, because their wrong clocks had become unsynchronized.

| Rule | Case | Without it | With it |
| --- | --- | --- | --- |
| Proposals dated by slower peers | 44% of stake is 10 minutes slow | 58 of 129 rounds need a second period | At most 3 |
| The allowance at restarts | A needed validator that is 2 minutes slow restarts | A gap of 70 s, and empty blocks | At most 15 s |
| New: a wall clock that jumps ahead causes probes | The 44% are corrected. No round stalls, so no status reply shows the peers' time | Ledger time still lags after 20 s | It is true by then |
