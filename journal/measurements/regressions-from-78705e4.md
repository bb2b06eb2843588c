# What is slower than in 78705e4

One host with 32 cores; three alternating runs of each commit. No run had a violation.

| Scenario | 78705e4 | 38f66eb6 |
| --- | --- | --- |
| `recovery-24`, cut to 56 s: drain, in s | 11.2, 10.3, 10.9 | **14.8, 18.5, 19.5** |
| The same: gap, in s | 2.0, 1.9, 2.0 | 2.7, 2.0, 2.6 |
| `capacity-4`, 20 s at 100,000/s: p99, in s | 10.1, 2.8, 2.7 | 3.0, **4.3, 4.3** |
| `thousand-one-host`, 45 s: p99, in s | 11.6, 44.5, 13.2 | 13.7, 11.2, 7.0 |
| The same: host CPU, in % | 89, 89, 89 | 86, 83, 84 |

In the run of 44.5 s the machine itself waited for cores. The causes of the first and third rows are not known. [one-rate.md](../decisions/one-rate.md) expected up to 2 s more drain on fast links, and hints add 6% of bytes.

## The pacer found a sudden queue late

[pacing.md](../decisions/pacing.md#a-sudden-queue) has the causes and the fix.

`TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad` allows a gap of 3 s between blocks, and failed about one run in six. Its limit is right, and stays.

| Commit | Longest gap, in s | Runs |
| --- | --- | --- |
| e5fbfe2 | 2.05 to 2.45 | 10 |
| a9179473, the last one tried before the next row | 2.1, 2.15 | 2 |
| 3de8001d, which samples a calm link only once a second | 2.75 to 2.8 | 4 |
| 448ca20b | 2.75 to 3.2 | 10 |
| 697d3366 without 3de8001d | 2.1 to 3.05, and 14 of them from 2.75 | 16 |

So that commit caused it, and a later one keeps it. The suspects are the pings among the filler (aede775c), the rule that only a recurring queue lowers the rate below 11.5 MB/s, and the bound on pings.

## At 0db82bcd

One run each, beside little other work.

| Scenario | Earlier | Now |
| --- | --- | --- |
| `recovery-24`: drain; gap | 10.0 s; 2.8 s in 78705e4 | **16.2 s; 5.0 s** |
| `shared-uplinks-96`: drain | 50 to 65 s in 78705e4; 21.0 and 19.5 s with the first data plane rules; 26.3 s before 7fb4b5b9, on a busy host | **30.1 s,** so its target of 24 s is no longer met. I have not bisected it |
| The same with `queue_ms` 5 | 59 s | 51.1 s, where the simulator gives about 30 |
| `capacity-4` with default block limits | p99 2.5 s in 78705e4 | **39 s:** a default block now holds 81,920 transfers, which bounds memory at 4 GiB. With raised limits, 3.2 s |

The script `review-row-requests-exhaust-memory` needs blocks of 87,381 transfers, and no longer reaches its trigger. It passes when it accepts blocks of 81,920.

## At 2bd19f2f

One run each. The first two ran beside another lab on separate cores. That commit's client retried refused transfers first, which was then reverted.

| Scenario | Result |
| --- | --- |
| `recovery-24`: drain; gap | **15.2 s;** 3.0 s. Senders wait for the first block, and then raise their rate |
| `overload-links-8`: certified in the burst; p99 | 15,500/s; 34 s |
| `shared-uplinks-96`: drain; gap | 23.0 s; 3.97 s. The 30 s above did not recur at its own commit on a quieter host |
| The same with `queue_ms` 5 | 24.6 s; 2.3 s |
| `instant-failure-32`: p99 during the kill | **1.80 s,** against 1.19 s an hour earlier. Earlier commits also had single runs of 1.9 to 2.0 s |
| `thousand-one-host`: p99 of 45 s; of its whole length, after the revert | 4.3 s; 4.6 s |

[comparison-with-78705e4.md](comparison-with-78705e4.md) has the scenarios with attackers and faulty gateways.
