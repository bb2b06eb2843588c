# Short rounds stay slow after a shortage of CPU time

Script: `rounds-slow-phase-leaves-rounds-slow`, by a model tester. A regression of 0.5.0.

**How it showed.** A minute after the shortage, rounds of 250 ms still took 1 to 3 s on idle hosts.

**Cause.** A validator that had measured late priorities started each round after its peers. Their priorities then always came from its buffer, which gave no sample, so the estimate never changed.

**Fix.** If a round has no other sample, each priority that preceded its start counts as one of 0. In the simulator, 9 of 10 seeds had kept 283 to 1,335 ms, and now all have 250 ms.
Counting every buffered priority did as well there. It was not chosen, because zeros among late arrivals widen the range that lengthens the timers.

**Cost.** None measured.

**Test.** `TestShortRoundsRegainTheirIntervalAfterASlowPhase`.
