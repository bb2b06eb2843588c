# Transfers waited 15 s behind frozen batchers

**How it showed.** `targeted-200` had a p99 of 13 to 18 s, against 3.1 s in 78705e4. Nobody had run it since [the forward window became permanent](../decisions/few-senders.md), and no simulated scenario freezes every batcher in turn.

**Cause.** Each missed deadline halves the forward window, down to one transaction. A validator batches a transaction itself only after two or three misses. So a queue of 40 made its attempts one after another,
and the sampled validator had 16 to 24 kB waiting while all of its 7 forwards a second were retried.

| Rule; one run each, cut to 36 s, beside other work | p99 |
| --- | --- |
| As it was, on 24 cores | 12.1 s |
| The window keeps 1 MiB divided by the validators, on 12 cores | 11.2 s |
| That, and a validator batches once all three batchers have failed, on 12 cores | 10.5 s |
| **A transaction that has waited for the window beyond a forward's deadline is batched,** on 24 cores | 5.2 s |

The rule is off in a drain and under a shortage of CPU time, where the window's purpose is to delay. The rest of the distance to 78705e4 is the second and third attempt, which that release made only in large networks.

## Small batches in large networks

The joint simulator had 2 s rounds and 1,500 transfers/s, each sent to a random validator. A fault began at second 6, and each run ended with its load, at 20 or 18 s. Each figure is of one run, without and with the rule.

| Validators | Fault | Batches | Certified transfers |
| --- | --- | --- | --- |
| 600 | 30% of stake drops forwards | 1,582; 2,037 | 24,333; 25,311 |
| 600 | Frozen batchers | 2,546; 3,488 | 20,367; 22,429 |
| 600 | 30% of stake floods the batchers | 1,683; 2,228 | 25,147; 25,506 |
| 600 | A halt of 6 s | 979; 1,025 | 14,327; 16,501 |
| 2,000 | Frozen batchers | 3,121; 4,122 | 9,234; 9,852 |

The rule adds up to 37% of batches, and certifies no less. **Open:** in the last row, the batches outnumber the 160 that each proposal lists, with or without it, and under 40% of the load was certified by the end.
