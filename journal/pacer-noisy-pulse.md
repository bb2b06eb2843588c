# One noisy pulse set the sending rate too low or too high

- **Found by** repeated runs of `TestSendingRateFollowsTheLinkAndKeepsVotesAhead`, of which about 2% failed ([loosened-tests.md](loosened-tests.md)). Its limits and seed are unchanged.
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
