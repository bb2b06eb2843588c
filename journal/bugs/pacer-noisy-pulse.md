# One noisy pulse set the sending rate too low or too high

- **Found by** repeated runs of `TestSendingRateFollowsTheLinkAndKeepsVotesAhead`, of which about 2% failed ([loosened-tests.md](../measurements/loosened-tests.md)). Its limits and seed are unchanged.
- **Symptom.** Under 300 ms of jitter, the rate stayed over 12% below the link, or rose 20% above it and overflowed the queue.

| Cause | Fix |
| --- | --- |
| A pulse used only each train's highest delay | If a peer's two trains have similar spreads, the lowest delay is a second measurement |
| In-order jitter leaves a train's spread small. The jitter was taken for 4 ms, so pulses were short, with 8 pings and no margin | The jitter also follows the median deviation of the peers' pulse delays |
| The margin was the same for every pulse, but the first one is short, and its relative error five times as large | The rate must stay within 115% of the link after an error of three margins |

| Failed runs | Before | After |
| --- | --- | --- |
| Unlimited, 400, 200 and 100 Mbit/s, each | 0 of 200 | 0 of 200 |
| 200 Mbit/s with jitter | 6 of 300 | 0 of 400 |
| 100 Mbit/s with jitter and loss | 0 of 300 | 0 of 300 |
| 250 Mbit/s with in-order jitter and loss | 1 of 200 | 0 of 300 |
| 1 Gbit/s with jitter and loss | 0 of 200 | 0 of 200 |
| 10 Gbit/s, and with jitter and loss | Not run | 0 of 1, and 0 of 16 |
| With a random seed for the network: 200 Mbit/s with jitter | 4 of 200 | 0 of 400 |
| The same, 250 Mbit/s in order | Not run | 0 of 150 |
| The same, 100 Mbit/s with jitter and loss | Not run | 1 of 200 |

- **Cost.** Under in-order jitter the median rate fell from 27.8 to 27.0 MB/s. Under heavy jitter the first pulses raise the rate less.
- **Tests.** `TestPulseErrorUnderReorderingJitter`: of 20,000 pulses of 20 ms, 439 proved over 115% of the link, and now none. Of those of 100 ms, 1,865 proved under 85%, and now 598; those over 105% fell only from 198 to about 150.
  `TestJitterFollowsTheDisagreementOfMostPeers` covers the second cause.
- **Open.** The error is smaller, not gone: passing runs came as close as 22.1 MB/s to a limit of 22, and 149 ms to one of 150. `TestOneNoisyPulseDoesNotRaiseTheRateAboveTheLink` is still expected to fail.

## Behind a short queue

Found by a model's reading of rate traces. Behind a queue of 1 to 10 ms, the rate swung between 35% and 274% of the link.

| Cause | Fix |
| --- | --- |
| The queue drains between two bursts, so the padded pings could pass it although the pulse had overflowed it | A pulse ends with a burst's last packet, also if its backlog runs out |
| An overflow at 1.4 times the rate lowered a rate that the link carried | The next pulse leaves at the rate itself, and only its overflow counts |
| A burst of 128 KiB overflowed the queue at any rate. With only the first two fixes, a link of 100 MB/s with 1 ms stayed at 10 | Bursts of 32 KiB and no filler, once a pulse has overflowed |

On eight links of 12 to 100 MB/s, the rate then settled at 84 to 100%. `TestSendingRateBehindAShortQueue` failed 8 of 9 cases before, and none of 225 after.
The cost is up to four times as many wake-ups of a sender that is at its rate behind such a queue. It was not measured on a real link.

**Open.** A model tester ran real validators behind a proxy with 100 Mbit/s and a queue of 62 kB (`consensus-rate-stays-above-short-queue`). In 3 of 9 attempts the rate stayed at 153 to 736% of the link, and in 1 of 7 before this fix.
By reading, only a pulse lowers the rate there, and an overestimate removes the backlog that starts one. `TestOverestimatedRateFallsBehindAShortQueue` is expected to fail; it produces the overestimate by slowing the link. No fix was tried.

## A noisy pulse ended the ramp

Under in-order jitter, one pulse that gained under 10% delayed the next by a whole sample of 0.75 s. A pulse whose likely rate is 10% above the proved one is now repeated once at once.
The case of 250 Mbit/s failed 1 of 456 runs before, 5 of 957 with only the changes for short queues, and 0 of 926 with this one. `TestInconclusivePulseIsRepeatedOnce` covers it.

## Attempts at one pulse that is too high

The expected failure's pulse equals an exact one on a link of 33 MB/s, so only a wider margin can refuse it.

| Attempt | Result |
| --- | --- |
| No overshoot after three margins | That test passes, but 13,944 of 20,000 pulses of 100 ms prove under 85%; the limit is 1,000 |
| At most 130% after six margins | That test passes, but 19,914 pulses of 50 ms prove under 85% instead of 13,962, and a larger error still overshoots |

Both also fail `TestNextPulseUndoesARiseAboveTheLink`, which needs the same pulse to overshoot. Neither was kept. Raising the rate only once two pulses agree would halve the speed of each ramp; it was not built.

## A rate that is too high without a backlog

A link fell to 12 MB/s with a queue of 5 ms, under a load of 16 MB/s and a rate of 92. No backlog started a pulse, and the queue was too short to measure, so the rate stayed at 766% of the link.
`lossSample` now sends 35 padded pings among the other packets, and lowers the rate to what arrived, but not below the initial one. Pulses then take over.

| Attempt | Runs with a rate within 115% of the link | On a path with 15% random loss |
| --- | --- | --- |
| A ping every 5 ms | 0 of 12: each preceded a burst, and found the queue empty | Not separated |
| A ping after a random number of bytes; the interval doubles after each fall | 12 of 12 | 1 of 12 runs lost a fifth of the load, because pulses fail under such loss too |
| **The same, less the loss of the ordinary trains, with no backoff** | 30 of 30 | 29 of 30 lost nothing, and one 4% |

A load so smooth that the queue never empties loses the trains' pings too, and is taken for random loss. Receivers' packet counts were not used: among 2,000 validators, seven peers get about ten packets a second.

## Why the expected failure stays

Its single pulse must raise 20 MB/s by at most 25%, while `TestPulseErrorUnderReorderingJitter` requires a single pulse with the same noise to raise 11.5 MB/s to 85% of what it measured. A cap of exactly 1.25 on later rises would satisfy both,
by a coincidence of their numbers, and would need many more pulses to reach 1 Gbit/s. A real fix needs a better measurement, such as receivers' byte counts.
