# A third of stake that starts ahead moves ledger time

Script: `rounds-third-ahead-moves-ledger-time`, by a model tester. A regression of 0.5.0.

**How it showed.** All validators restarted, and 34% of stake was an hour ahead for 10 s. Ledger time jumped for good, and every transfer expired.

**Cause.** Unsynchronized validators adopted the time of a third of stake, which only those hosts' own configuration had confirmed.

**Fix and cost.** A time is copied only once a quorum of wall clocks has agreed with it: ../decisions/agreed-clock.md. The ledger waits for those 10 s.

**Tests.** `TestWrongClocksAtAStartMisdateNoBlock`, `TestTimeOfEarlierReleasesIsCopiedOnlyFromAQuorum`.
