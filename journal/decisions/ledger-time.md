# Ledger time under wrong clocks

## Problem

Clocks of 70% of stake that ran 4 hours ahead for 15 s moved ledger time ahead for 4 hours, and every transfer then expired.
Clocks 10 s slow on 44% of stake refused the others' blocks, which left gaps of 12 s (F1). Ledger time must never decrease, and
`expired` must stay final, so the only remedy for a jump is not to make it.

## Options for clocks that are ahead

| Option | Result, by reasoning |
| --- | --- |
| A version 2 rule: a block advances time by at most `X` | 15 s are 8 blocks, so `X` must be under about 7 s to spare a 2-minute expiry. A halt of 3 days then takes about 30 hours to catch up at the normal interval, with payments dated on the wrong day. Clocks that are wrong for a minute still break it |
| The same, with a limit that doubles while blocks reach it | Catches up in 16 blocks, and lets wrong clocks do the same |
| Timestamps follow only the monotonic time since the parent, with some slack | Faulty proposers gain the slack in each of their blocks, and a restart has no such time |
| **Each validator checks its own wall clock** | Chosen |

A chain cannot tell a halt from a jump, but a validator can: its monotonic clock counts a halt and not a jump. So it keeps its
earlier time for 5 minutes, unless the jump brings it nearer to the ledger. After a real halt the first block has the true time.
No validity rule changes, so version 1 networks gain the same.

The first version compared a jump only with the ledger. In 4 of 45,823 random runs a validator started 10 minutes slow, was corrected
while the ledger was halted, and kept its wrong time although the quorum needed it. A jump now also counts once 1/3 of stake has that time.

The 5 minutes are a compromise. A longer hold gives operators more time. But a suspended host's monotonic clock stops, so a development
network on a laptop dates its blocks wrongly for that long after it wakes.

A new process has no earlier reading. Making every start after a long halt cautious would misdate the first payments of every
restarted network. Instead status replies carry the sender's time, and a start is cautious only if 10% of stake contradicts it.
Faulty stake can use that: after a restart of most validators that follows a halt, it can keep ledger time behind for 5 minutes.

## Options for clocks that are slow

A jump backwards is covered by the same hold. For clocks that are slow from the start:

| Option | Result, by reasoning |
| --- | --- |
| A skew of 30 or 60 s | Every faulty proposer could use it |
| Proposers aim at the slowest third | Faulty stake then drags ledger time back, and the samples sustain themselves |
| **Accept what 1/3 of stake's clocks accept, up to 55 s more** | Chosen. That stake includes an honest clock, so the promise of 5 s holds |

Peers' clocks are learned from status replies and last 5 minutes, so about one round in 150 needs a second period, whose probe renews them.
With 44% of stake 10 s or 50 s slow for 7 minutes, `TestSlowClocksOfMoreThanOneThirdLeaveNoLongGap` requires at most 3 such rounds and no gap over 7 s.

## What remains

- Over 2/3 of stake ahead for more than 5 minutes, or over 90% from their start, still moves ledger time. That is indistinguishable
  from the truth. Clients could then compute expiry from ledger time; they use their own clock.
- Validators that restart one at a time with clocks ahead are each held for 5 minutes only.
- Over 1/3 of stake more than a minute slow, for more than 5 minutes, makes periods fail until a slow proposer wins.

## Old timestamps, and false clock samples

After a halt of 72 hours, validators prepared a block dated 1 ms after its parent, in which expired transfers would settle.

| Lower bound, by reasoning | Result |
| --- | --- |
| The local clock minus 60 s | A validator whose clock is ahead stops voting, and a third of them halts the ledger |
| The parent's timestamp plus the monotonic time since | A restart has no such time, and a block that was locked before the halt makes it old again |
| **The earliest of the local clock, the median of recent certified proposals, and the slowest third of stake** | Chosen. Each is an honest clock. Empty blocks from period 8 are exempt, so clocks never stop the chain |

It leaves the case above in which 10% of stake contradicts a restarted validator's clock, which that validator cannot tell from a wrong clock.

Clock samples came from every proposal body. Honest proposers send about 5 of 20, and faulty ones all of theirs, so 30% of stake had most samples: correct
clocks got an offset of over a minute, and the longest gap rose from 2.8 to 6.0 s. With one sample a round, from the certified block, the same
simulation (120 validators, 30% or 32.5% faulty, an hour ahead, behind or both) has no such offset and gaps of at most 2.8 s. The window shrank from 64 to 32
samples, which now span 32 rounds instead of 13.
