# Where the time goes at 20,000 transfers/s

## The questions that need 240 hosts

1. **What limits `national-2000`, which has never run, and which functions take a validator's CPU time among 2,000 peers?** 32 cores carry about 30 validators at this rate, so a local profile
   lacks all work that grows with the validator count. One run, cut to 40 s, with profiles. 25 s of `instant-wan-2000` on the same hosts separate the cost of rounds from that of transfers.

The scenario has 240 sites, and a site is on one host, so the smallest cluster is 240 hosts of 8 cores and a collector.
