# A needed validator with a slow disk restarts slowly

A lead, with an estimate of 30 s. It is a cost and no bug, so nothing changed.

**How it showed.** Of four validators one was down, and each `fsync` of another took 1 s. On real processes, blocks resumed 19 to 24 s after that one's start, in 14 starts.
They did after 19.6 and 22.3 s on 6024621, and after 4 to 5 s without the delay. A restart of a needed validator with a fast disk, beside the slow one, took 7 to 10 s.

**Cause.** Opening the data directory took 12 to 17 s, for as many syncs in sequence: the registers, the directories, and each segment since the index's restart point. Each earlier start that wrote a
block since that point adds a segment. Consensus took the other 7 s: the two fenced periods, and one with two durable votes. Ordinary blocks were 6.4 s apart.

**Why it stays.** The syncs make durable what a killed process may have left in the page cache, before the validator relies on it. Running them concurrently would reorder recovery for a gain on very slow disks only.
