# Votes get the links while a block is overdue

**Problem.** On 2,000 validators, the first block after a partition of 15 s took 14.8 s. At the heal every sender resent its flights and released its queue at the initial
capacity of 11 MB/s, where its part of the shared link was 6.9 MB/s. In period 1, 98% of stake prepared and 15% committed, because the links dropped votes with the data.
The existing pause applied only above 44 MB of held batches, and about 10 MB were held.

| Option | Simulator, 240 validators: MB/s offered in the first second; packets dropped in 15 s | `shared-uplinks-96`: drain; longest gap |
| --- | --- | --- |
| Before | 5.8; 2.7 million | 50 to 65 s; 5.7 to 6.0 s |
| Pause in every late round | 0.1; 3.8 million. The burst only moves into the next round | |
| **Pause, and restart the capacity at the earlier load** | 0.1; 1.3 million | 26 to 37 s; 3.5 to 4.2 s |

Those runs called a round late after two intervals. The rule now uses 1 s past the median of nine rounds. With a fixed limit, a quorum that needs a slow validator would leave
the senders only the first seconds of each round: `TestSlowQuorumCarriesTheLoad` has rounds of 25 s.

**Operations** are exempt, and so need batches of their own. Otherwise a revocation would wait for a block that it could have been in. At first that held for any firm's operations,
so one firm could have made each of 2,000 validators send four batches a second. Other firms' operations are therefore forwarded, in a flow of their own.

**A wrong guess.** One definition of a late round looked simpler. But the rules that take back withheld batches are off after a late round, and at 3 s a faulty batcher could
keep them off: the p99 of seed 50618 rose to 8.5 s. They now only restart their timeouts at an overdue block, so one definition is left.
