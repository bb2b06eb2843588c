# A probe took 2.5 s instead of 2

- **Found by** `TestDataStopsForADeadMinorityOnly`, which failed in 6 of 600 runs of 6024621: a dead peer still got shards after 4 s.
- **Cause.** A ping's timeout is extended by twice the socket's delay, and was then rounded up to 100 ms. So a delay of a millisecond made each of the five intervals 500 ms instead of 400.
- **Fix.** The extension is rounded to the nearest step. The test is unchanged, and passed 2,500 runs of 2,500.
