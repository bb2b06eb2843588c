# A validator uses only a clock that peers agree with

It replaces the rules of confirmed-clock.md.

**Problem.** One host confirmed its own clock, peers adopted that time and reported it as evidence, and in a disagreement a threshold chose a side. That was the third design,
and each had been wrong in some history. A review enumerated 240 restarts with wrong clocks, and 66 misdated a block.

## Histories that no validator can tell apart

All validators, or over two thirds, have just started, so each has only wall clocks and the head's timestamp. The kernel's flag cannot decide: NTPsec up to 1.2.4 sets it before any server has answered.

| Clocks | History A | History B | Test that demanded one side |
| --- | --- | --- | --- |
| 70 to 90% are an hour or more after the head, and the rest is at it | The majority is fast | That time has passed, and the rest is slow | A: `TestRestartWithClocksAhead…`, `TestDeclaredClocksOfAQuorum…`. B: `TestTenthOfStakeCannot…` |
| 60% are 10 minutes after a needed 20% | The 60% are fast | The 20% are slow | A: `TestClocksOfUnderTwoThirds…` with a restart. B: `…AfterAHaltWithoutValidators` |
| A third is far behind a validator's set clock | That third is slow or faulty | The validator is fast | B: `TestOldBlockIsPreparedOnlyIfAThird…`, `TestValidatorWhoseClockIsAhead…` |
| A tenth has the time of an unsynchronized host, and the rest reports none | Both are right | Both are wrong | A: a case of `TestUnconfirmedClockTakes…` |

The later time moves ledger time for good in one history, and the earlier settles expired transfers in the other. Only waiting can be undone.

## Decision

Time runs on the monotonic clock, and `comparePeerClocks` alone sets it. docs/protocol.md has the rules. A clock that is not set also holds back its timeout vote.
The ledger therefore waits in an early period, and resumes with a full block and no extension.

| Choice | Alternative, and why not |
| --- | --- |
| A quorum of wall clocks starts the ledger, also with no time service | 0.5 waited without limit if under a tenth was synchronized |
| A tenth that disagrees delays it by 1 or 5 minutes | Without a limit, a faulty tenth would stop payments |
| An unsynchronized host waits longer | The review's prototype started at once if all agreed. Hosts that boot with one wrong clock would move ledger time before their time service corrects it |
| A clock counts as slow only if it is 60 s before the head | The prototype took 5 s. But votes permit a head 60 s ahead, and then every correct clock would agree with any later one |
| A set clock yields to a quorum that answers probes | The prototype never moved a clock that follows its wall clock. One that drifts by 2 minutes then stops payments once it is needed. A quorum can move ledger time anyway |
| A copy within 6 s of the wall clock is replaced by it | The first version copied exactly. Faulty stake within the copied third could then set each validator 5 s behind the one before |
| The time of a 0.4 or 0.5 validator counts as a wall clock | As a set time, a third of those could move an upgraded validator |
| The wall clock travels in the optional word of a status reply, with the top bit set | Both releases discard a longer reply, and 0.4 would trust a positive word. It clamps a negative one to 0 |

## Cost

Nothing changes while a third of stake keeps running. Otherwise, in the simulator, the time from the restart to the first block:

| Case | 0.5 | Now |
| --- | --- | --- |
| A halt under 55 s, or a longer one with 90% of stake back on synchronized hosts | No wait | No wait |
| A long halt, and a tenth stays down | No wait; 5 s with `trust_clock` | 5 s |
| A long halt, and no host is synchronized | No block | 60 s |
| A long halt, and a tenth is slow, but not before the head | Under 10 s, and backdated with `trust_clock` | 60.2 s |
| 70 to 80% is ahead for 30 s | Under 10 s | 30 to 32 s |
| No quorum of clocks agrees | Blocks by one side | Until a clock is corrected |

**What remains.** Over two thirds of stake whose clocks stay ahead through the wait move ledger time. If over a third of running clocks drift apart by over a minute, so that no quorum agrees, blocks are empty
until they are corrected; the diagnosis names them. Validators of 0.4 and 0.5 keep their own rules.

## Beside releases 0.4 and 0.5

Five equal validators ran as real processes, once with each release. Every payment settled, in a block with the true time.

| Case | Wait beside 0.4 | Beside 0.5 |
| --- | --- | --- |
| The only upgraded validator starts 10 minutes slow, and is then needed | 0.6 s | 0.5 s |
| Three upgraded validators and one other restart after 70 s, and the fifth stays down | 12.3 s | 7.9 s |
| All restart with the two old validators an hour ahead for 12 s: from the correction | 0.5 s | 2.0 s |
| The same with two upgraded ones | 1.0 s | 1.0 s |

## Slow quorums

The 5 s at the start shifted the simulator's runs, and two tests of slow quorums failed on their pinned seeds. Both had also failed on other seeds before. See ../bugs/slow-quorum-needs-longer-waits.md.
