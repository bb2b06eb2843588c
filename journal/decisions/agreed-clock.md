# A validator uses only a clock that peers agree with

It replaces the rules of confirmed-clock.md.

**Problem.** One host confirmed its own clock, peers adopted that time and reported it as evidence, and in a disagreement a threshold chose a side. That was the third design,
and each had been wrong in some history. A review enumerated 240 restarts with wrong clocks, and 66 misdated a block.

## Histories that no validator can tell apart

All validators, or over two thirds, have just started, so each has only wall clocks and the head's timestamp. The kernel's flag cannot decide: NTPsec up to 1.2.4 sets it before any server has answered.

| Clocks | History A | History B | Test that demanded one side |
| --- | --- | --- | --- |
| 70 to 90% are an hour or more after the head, and the rest is at it | The majority is fast | That time has passed, and the rest is slow | A: `TestRestartWithClocksAhead…`, `TestDeclaredClocksOfAQuorum…` |
| 60% are 10 minutes after a needed 20% | The 60% are fast | The 20% are slow | A: `TestClocksOfUnderTwoThirds…` with a restart. B: `…AfterAHaltWithoutValidators` |
| A third is far behind a validator's set clock | That third is slow or faulty | The validator is fast | B: `TestOldBlockIsPreparedOnlyIfAThird…`, `TestValidatorWhoseClockIsAhead…` |
| A tenth has the time of an unsynchronized host, and the rest reports none | Both are right | Both are wrong | A: a case of `TestUnconfirmedClockTakes…` |

The later time moves ledger time for good in one history, and the earlier settles expired transfers in the other. Only waiting can be undone.

## Decision

Time runs on the monotonic clock, and `comparePeerClocks` alone sets it. docs/protocol.md has the rules. A clock that is not set also holds back its timeout vote.
The ledger therefore waits in an early period, and resumes with a full block and no extension.

| Choice | Alternative, and why not |
| --- | --- |
| A tenth of the agreeing stake must be synchronized, as in 0.5 | The first version started without any, after a minute. Hosts that all boot an hour ahead then moved ledger time for good, and they have the inputs of hosts that are right |
| A synchronized tenth that disagrees delays the start by 5 minutes | Without a limit, a faulty tenth would stop payments. The first version took 1 minute, which broke the promise for jumps that are corrected within 5 |
| Over a tenth of any stake delays it by 1 minute | 0.5 ignored unsynchronized clocks, so 80% on a wrong time server moved ledger time at once. Exactly a tenth delays nothing, which `TestTenthOfStakeCannot…` requires |
| A clock before the head supports only a time near the head | As a supporter of any later time, 35% that were slow let 35% that were ahead move ledger time |
| A clock counts as slow only if it is 60 s before the head | The prototype took 5 s. But votes permit a head 60 s ahead, and then every correct clock would agree with any later one |
| A set clock yields to a quorum that answers probes | The prototype never moved a clock that follows its wall clock. One that drifts by 2 minutes then stops payments once it is needed. A quorum can move ledger time anyway |
| A copy within 6 s of the wall clock is replaced by it | The first version copied exactly. Faulty stake within the copied third could then set each validator 5 s behind the one before |
| At a start, the time of a 0.4 or 0.5 validator counts as a wall clock | As a set time, a third of those could move an upgraded validator |
| The wall clock travels in the optional word of a status reply, with the top bit set | Both releases discard a longer reply, and 0.4 would trust a positive word. It clamps a negative one to 0 |

## Cost

Nothing changes while a third of stake keeps running. Otherwise, in the simulator, the time from the restart to the first block:

| Case | 0.5 | Now |
| --- | --- | --- |
| A halt under 55 s, or a longer one with 90% of stake back on synchronized hosts | No wait | No wait |
| A long halt, and a tenth stays down | No wait; 5 s with `trust_clock` | 5 s |
| Under a tenth is synchronized | No block | No block |
| A long halt, and a synchronized or faulty tenth disagrees, but is not before the head | No wait; 5 minutes of backdated blocks with `trust_clock` | 5 minutes |
| 70 to 80% is ahead for 30 s | Under 10 s | 30 to 32 s |
| No quorum of clocks agrees | Blocks by one side | Until a clock is corrected |

**What remains.** Over two thirds of stake whose clocks stay ahead through the wait move ledger time. If over a third of running clocks drift apart by over a minute, so that no quorum agrees, blocks are empty
until they are corrected; the diagnosis names them. Validators of 0.4 and 0.5 keep their own rules: an unsynchronized one of 0.5 can adopt the wall clock of synchronized peers, and then counts as agreeing.

## Beside releases 0.4 and 0.5

Five equal validators ran as real processes, once with each release, under the first version of these rules. Every payment settled, in a block with the true time.

| Case | Wait beside 0.4 | Beside 0.5 |
| --- | --- | --- |
| The only upgraded validator starts 10 minutes slow, and is then needed | 0.6 s | 0.5 s |
| Three upgraded validators and one other restart after 70 s, and the fifth stays down | 12.3 s | 7.9 s |
| All restart with the two old validators an hour ahead for 12 s: from the correction | 0.5 s | 2.0 s |
| The same with two upgraded ones | 1.0 s | 1.0 s |

## Slow quorums

The 5 s at the start shifted the simulator's runs, and two tests of slow quorums failed on their pinned seeds. Both had also failed on other seeds before. See ../bugs/slow-quorum-needs-longer-waits.md.
