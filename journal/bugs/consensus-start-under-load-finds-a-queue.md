# A network that starts under load takes jitter for a queue

**How it showed.** With 24 validators, 250 ms rounds, 300 ms of jitter and load from the start, 3 of 18 lab runs kept a mean interval of about 1 s, instead of 0.5 s.

**Cause.** `timing.isQueueing` needs 16 proposals of which hardly any overtook its priority. Until delays are measured, proposers send no copy, and a small proposal can share its priority's datagram, so the first samples
are nearly all in order. A proposal of over 21 batches gives no sample. So the verdict turns off the copies of votes, and above a delay of 400 ms the overlap, and the longer rounds keep the proposals large.

A temporary log line showed the false verdict in 4 of 5 starts, for 5 to 12 rounds, with a constant sample count for most of them. The three long runs had no such line, so their cause is inferred.
By reading, the same follows if jitter begins while all proposals are large.

**Open.** `addProposalOrder` could ignore a proposal in order until `priorityDelays` has `minDelaySampleCount` samples. With that, `TestLedgerResumesSoonAfterAnOutage/jitter_250ms_partition_3s` took 3.09 s against its 3 s,
so it was not kept. It would also not cover jitter that begins later, which needs a sample from large proposals.

rounds-slow-phase-leaves-rounds-slow.md removed one way in which that verdict lasts, but not this cause, and the lab runs were not repeated. By reasoning, ignoring every sample from a time
of short delays would also lose the verdict for a real queue whose proposals have grown large. That needs a measurement at scale.

**Test,** expected to fail: `TestOrderOfProposalsBeforeAnyDelayShowsNoQueue`.
