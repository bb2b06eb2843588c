# One rate, from a validator's own reception

**Problem.** Only a sender's own quorum delay moved the capacity, so a small sender moved it rarely, and a cap by the workers' rate covered that in two situations. It started at 11 MB/s, and
restarted at no less than 5.5 MB/s. On shared links of 3.2 MB/s the senders offered 4.9 MB/s after a heal, a quarter of the shards were lost, and parity rose to cover them.
Under relays that serve half of the validators, repairs delayed the quorum at any load, and the capacity fell below the load.

**Rule.** At each maintenance the capacity is the load times a gain, which falls with the highest of three signals: loss, the wait for a worker, and the quorum delay. [The manual](../../docs/data-plane.md#rate-and-window) has the values.

All figures are from the simulator with the real consensus and pacer. The first column is `-study small-uplinks`, one figure for each seed. The others are one run each: 8 validators on 1 Gbit/s after a halt of 20 s;
8 on 100 Mbit/s at 32,000 transfers/s; and 6 at a step from 4,000 to 25,000/s.

| Variant, each with those above it | Drain on shared links, s | Longest gap, s | Drain on fast links | Goodput | p99 at the step |
| --- | --- | --- | --- | --- | --- |
| Before | 32, 37, 39, 46 | 2.9 to 5.1 | 10.4 s | 17,100/s | 2.82 s |
| The three signals; a restart at the calm load; first shares divided by 2.5; parity for at most 15% more loss (measured together) | 26, 28, 35 | 2.1 to 2.7 | 12.5 s | 17,100/s | 2.87 s |
| Stay under the congested load for 8 s; a gain of up to 1.4 instead of 1.3 | 22, 24, 34 | 2.2 to 2.6 | 14.5 s | 16,700/s | 2.87 s |
| A floor of 1.2 times the calm load instead of 1.5; a quadratic approach | 24, 24, 24, 28 | 2.1 to 2.4 | 14.3 s | 16,800/s | 2.87 s |
| Decrease from the peak load (not kept) | 24, 24, 24, 28 | 2.2 to 2.9 | 14.3 s | 16,400/s | 2.87 s |
| A far higher load ends the 8 s; on a later base, so the seeds differ | 24, 25, 26, 37 | 2.2 to 2.6 | 12.4 s | 16,200/s | 2.90 s |
| At least 80% of the peak load; against 24 to 26, 10.6 s and 16,200/s on a still later base | 24, 24, 25, 26 | 2.2 to 2.3 | 10.6 s | 16,300/s | 2.84 s |

The last row raised the goodput of an overload on 20 Mbit/s from 1,960 to 2,260/s, of about 3,500. Without it, real processes had certified 19,849 transfers there, against 28,077 for the fourth release, on saturated cores.
Such links are below the pacer's least rate, so the first second overflows them. In a storm of retries on 100 Mbit/s, both certified 71,000.

**The cost** is up to 2 s on fast links, where the rate grows by 1.4 for each round trip from the calm load. A remembered or configured nominal rate would avoid that. It was not built: a first halt
has nothing to remember, and the pacer's rate was 11.5 MB/s where a validator's part of the shared link was 3.2.

**The quorum delay stays a signal,** because a sender's own reception does not show slower workers elsewhere. But alone it cannot take the rate near the calm load, and the loss must show in the sender's own broadcasts,
which avoid silent relays. Of five seeds with selective shards that added 4.6 to 12.5 s to a firm's p99, four then stayed within 4 s.

**Wrong guess.** The slow drain on fast links looked like a decrease that compounds while its signal lags. A trace showed one sample of 7% loss at one sender, which then stayed under that load for 8 s while the others doubled it.

Repairs do not count in the load. They would raise the rate, and subtracting them again changes nothing at a gain of 1.

On a quiet host with 32 cores, `shared-uplinks-96` then drained in 21.0 and 19.5 s, with later gaps of 3.7 and 2.6 s. The fourth release took 50 to 65 s.

## Shared queues of 5 ms

[short-queues.md](short-queues.md) continues this.
That scenario drains in 58.8 s (one run), and `small-uplinks` does not carry its load even before the fault, with these rules or the earlier ones. A relay sends a shard to all peers in one burst, of 115 KB among 96 validators,
and the queue holds 250 KB. So packets are lost at any rate of batches. One simulated run of each pacer, which was changed for every validator:

| Pacer | Packets dropped each second, before the fault | Backlog 24 s after the heal, of 58 MB |
| --- | --- | --- |
| Today's: a burst of at least 256 KiB | 3,600 to 6,500 | 69 MB |
| A burst of 32 KiB | 480 to 1,300 | 29 MB |
| That, and at most 11.5 MB/s | 40 to 320 | 34 MB |

The small burst was not kept. A late timer would then bound the rate, which the simulator does not model, so it must apply only behind such a queue. The pacer's pulses did not find this one,
and its loss sample needs a sixth of the packets, where 2% were lost. Using the small burst only after an overflowed pulse therefore changed nothing. The calm delivery ratio, 0.95 against 0.98, does show it.

## Validators on starved hosts

On 250 hosts whose median steal time was 16%, the first block came 1.7 s after the heal, and the backlog left at about 6,700 transfers/s. But the p99 was 25 to 60 s even before the fault.
Each of the eight slowest transfers had tried only one host, whose validators mostly answered `unavailable`: that client has nowhere else to go. The other answers were `pending` for 5 s each.
The run kept no gauges, so these causes come from reading the code:

- A starved validator's own workers lowered its capacity to 256 KiB/s, of which a gateway has about a hundredth, although the network had room. That now happens only after a halt or behind a large
  backlog, as in the fourth release. The effect on such hosts is not measured.
- Its forwards leave the window only once it has validated their batch, and its late blocks look overdue, which pauses it.
- It takes no submission back from a failed batch while it is a block behind, and it stays ready until it is three behind.

[starved-validators.md](starved-validators.md) has the reproduction and the fix.

With 120 real validators on three saturated cores, this build and the fourth release certified 9,264 and 9,213 of 9,935 transfers, and this one received 22% more bytes. With 110 on two cores they certified 3,873 and 6,371 of 8,983.
Each is one run on a busy host. A smaller forward window, one batcher for all, and no forwards in rounds over 4 s each changed the certified count by 5% or less in the simulator.
