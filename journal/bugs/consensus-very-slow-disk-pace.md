# Blocks are minutes apart while a needed disk takes tens of seconds to sync

A model tester's lead. Blocks continue, so no code changed, and docs/guarantees.md states the pace.

**How it showed.** With a needed validator's `fsync` at 22 s, blocks took about 150 s each. At 35 s the first took 247 s, and the next had not come 240 s later.

**Measurements.** One of four validators was down. On real processes of e99ed1a without load, blocks took 128 to 136 s at 22 s, and 214, 175 and 176 s at 35 s. The tester's longer wait did not recur.
The simulator varies each sync by half its mean. Each of its rows has 10 seeds of 12 blocks, and every block had batches.

| Mean sync | Mean interval | Longest |
| --- | --- | --- |
| 10 s | 34 s | 92 s |
| 22 s | 77 s | 143 s |
| 35 s | 163 s | 210 s |
| 45 s, some over a minute | 223 s | 487 s |
| 70 s | 528 s | 1,819 s |

**Cause.** By reading, a block needs several durable writes in sequence, and a failed period adds more.

**Test.** The case "very slow disk" of `TestLedgerAdvancesWithSlowQuorum`.
