# One route from the queue

**Problem.** A submission could be forwarded at once, sent to a substitute, deferred, passed through a forward window or batched, by three global modes. Turns spaced the small batches of
a common miss. At 2,000 validators a turn took 25 ms for each sender, so 38 gateways at 20,000 transfers/s would each wait about a second, at any round interval.

**Rule.** Every submission enters the queue. The queue leaves in batches if it fills them, and otherwise through the forward window, which is always on. A miss tries the next recent proposer.
Batches grow with the load until a proposal can list a round's, which replaces the turns. After an overdue block each sender waits for a random part of its first batch's time.

| Option | Why it was not built, or what it gave |
| --- | --- |
| Any validator batches the forwards that it receives | One faulty validator could send a transfer to each of 2,000, and make each broadcast a batch |
| Three misses with doubling deadlines, then one sender of the signing firm | Under jitter the deadlines add up to 9.8 s, and the simulator allows faulty batchers 4 s. That sender can be faulty too, and the previous release drops the forward. Two misses cost 2.8 s |
| A forward window that starts at 1 MiB divided by the validators | A gateway would need eight round trips to reach its rate. It starts wide, and shrinks only at an overdue block or a slow forward |
| No response to a shortage of CPU time | The timeouts still stretch: the base delay follows only after five turns. The mode, with its memory of 10 s and its own route, is gone |
| A threshold of 32 KiB in 250 ms at every size | Two validators of a small network then both batch a burst of 80 KB. It stays at 150 ms and 0.1 ms for each validator, and no longer follows the round interval |

With the real consensus and 48 validators, a halt of 15 s drained in 18.2 and 18.6 s on shared uplinks (before: 18.5 and 22.1 s), and in 22.2 and 24.5 s on shared hosts (24.2 and 24.4 s). So the deleted rules gained nothing there.

**Copies.** Seed 52 sent 1.27 bytes for each payload byte, against a limit of 1.25. Deferring a missed forward, a smaller release and a longer memory of a firm's backlog gave 1.27, 1.27 and 1.26.
Counting the copies by sender showed the cause: a partition had separated a firm's two gateways, so each owned every transaction, and both sent them in the same order.
The owner is now decided again at the cut, which gives 1.20.

**Turns by height.** A turn first started with the first block in each second of ledger time. A faulty proposer can set that time 5 s ahead, after which honest blocks add 1 ms and start no turn.
In a unit test with rounds of 250 ms, a proposer of one block in 13 was then the batcher at 982 of 1,000 heights. The height now decides, so slow rounds lengthen a turn.
