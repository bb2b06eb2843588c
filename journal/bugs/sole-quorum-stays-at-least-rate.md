# A validator that is a quorum alone stayed at its least rate

- **Found by** a benchmark, which fell to 300 transfers/s twice ([state-beyond-the-cache.md](../decisions/state-beyond-the-cache.md)). Its only peer was down.
- **How it showed.** In the simulator, after a stall of 6 s at 20,000 transfers/s, it certified 130 a second until the run ended. At 8,000/s it recovered, and so did two runs of real processes that were paused at 3,000 and 20,000/s.
- **Cause.** A sender without any echo blames its own link, and keeps its relays. So every shard went to a peer that was down, the measured load and delivery ratio were 0, and the capacity stayed at its minimum.
  The rate that the quorum proves hid that, until a stall reset it. The earlier guess, that own shards are not counted, was wrong.
- **Fix.** A validator that is a quorum alone marks silent relays as such, and relays its own shards while too few others do.
- **Cost.** None for any other validator. In that simulation the p99 before the stall fell from 510 to 310 ms.
- **Test.** `TestSoleQuorumRegainsItsRateAfterAStall`.
