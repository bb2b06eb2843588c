# Faulty peers could hold the sending rate at its minimum

A model tester found it by reading. It has no script; the test drives the real rules with modelled answers.

**Symptom.** With 31% of stake in 40 of 60 peers, the rate was below half of the link's after 19,997 of 20,000 pulses.

**Cause.** The seven peers that measure the link were drawn by count, and only the slowest was ever replaced. Peers that reported no delay stayed until they were the
majority. They then reported each pulse as lost, after which none of them was replaced.

**Fix.** Peers are drawn by stake. Every other replacement, and each one after a lost pulse, takes the oldest. The same test then has about 2,500 slow pulses.

**Cost.** A peer behind a slow link leaves the sample up to twice as late. Faulty stake can still lower the rate for a while, and in a network of up to 8 validators a majority by count can.

**Test.** `TestFaultyPeersCannotHoldTheSendingRateDown`.
