# Where the time goes at 20,000 transfers/s

## The questions that need 240 hosts

1. **What limits `national-2000`, which has never run, and which functions take a validator's CPU time among 2,000 peers?** 32 cores carry about 30 validators at this rate, so a local profile
   lacks all work that grows with the validator count. One run, cut to 40 s, with profiles. 25 s of `instant-wan-2000` on the same hosts separate the cost of rounds from that of transfers.

The scenario has 240 sites, and a site is on one host, so the smallest cluster is 240 hosts of 8 cores and a collector.

## Before the work on CPU time: commit ff1213b

One run each, with seed 512, on 2027-01-10. A host has 8 vCPUs, of which its tunnels take one or two, and about eight validators. Steal time was 7 to 11% on the median host, and 25 to 36% at the 90th percentile.
No run showed a fork, a changed position or a wrong balance.

| | `instant-wan-2000`, 25 s | `national-2000`, 40 s | Limit |
| --- | --- | --- | --- |
| Certified | 3,995/s | **7,510/s of 20,000** | |
| A typical transfer: in all; to the proposal; to the certificate; to the answer | 983; 452; 441; 89 ms | 4,869; 3,960; 736; 171 ms for the certified ones | 605 ms in the model, with a machine for each validator |
| p99 | 2.83 s | No outcome | 0.76 s in that model |
| Applied at half of the validators; 90%; the last | 508; 678; 12,626 ms | 833; 4,404; 49,665 ms | |
| The median validator: user space; kernel; syncs; waiting for batches | 30; 10; 6; 0.4% | 39; 13; 5; 5% | |
| Runnable without a core: median; 90th percentile | 50; 180% | 102; 248% | |

| Share of an ordinary validator's CPU time, from six profiles | At 4,000/s | At about 11,000/s received |
| --- | --- | --- |
| Transfers' signatures | 21% | 27% |
| Storing a batch, and reading its IDs and balances | 12% | 14% |
| Consensus, of which VRF proofs | 20%; 11% | 9%; 5% |
| Receiving packets, with the data plane's decisions; sending them | 8%; 6% | 11%; 9% |
| Execution; checking stored state; writing checkpoints | 4%; 3%; 3% | Not separated |

- **The validators wait for a core.** One gets about 0.55 of a vCPU there, and needs 0.4 at 4,000/s.
- **The overload became a collapse.** Validators received 6 MB/s of batches while 3.7 MB/s were certified. The largest firm's gateway was short of CPU time, and its share of the rate fell to 15 to 50 kB/s and stayed there.
- **At 4,000/s, slow gateways make the p99.** The slowest 1% waited 1.7 s for a proposal and 1.5 s for the answer. The Go client stayed with its first validator until that lagged by a second, so see [client-delay.md](client-delay.md).

## The questions after that work

2. **Do the main job and its halt now meet their targets on 2,000 validators, with the Go client, and with sites?** The simulator showed neither the p99 of 59 s before the fault nor the waits for batches in the drain.
3. **What is left at 250 ms rounds, with and without jitter, and at which rate do these hosts saturate?** The gains in CPU time were measured among at most 32 validators, and tick votes only in simulation.

Five runs on 250 hosts and a collector, the cluster of the first table. All but the first are shortened.
