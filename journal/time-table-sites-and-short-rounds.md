# Where the time goes with the new data plane, sites and short rounds

## The questions that need 250 hosts

1. **Does the ledger resume at 2,000 validators?** The joint simulator reproduces the slow drain of 78705e4, but not its first block after 14.8 s, so it cannot show that this is fixed. 32 cores carry 96 validators at this load.
2. **What is left of a transfer's wait at 250 ms rounds, and at 20,000 transfers/s?** Sites and pipelined rounds have run on at most 96 real validators. The fan-out of votes and shards grows with the count.

The smallest cluster that answers them is that of the first table: 250 hosts of 8 cores, and a collector.
