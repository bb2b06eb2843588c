# The lab measures where the time goes, and survives a lost host

## Problem

The first run on 2,000 validators needed three scripts beside the lab, and its table was put together by hand. It had phase times from only one validator of each host,
as means of each second: with 250 ms rounds that hides the tail. Three firms' transfers stayed unresolved because their clients could use only their own slow hosts.
One host's history ended early, and the checker's replay ended with it.

## Phase times and shares

| Option | Result |
| --- | --- |
| Scrape `/metrics` of every validator each second | Not built. The buckets grow by 1.5, which is too coarse, and each scrape is work for the validator that is being measured |
| One more line on the validator's output pipe for each phase | Not built. It adds a system call and a wake-up of the lab for each phase of each round |
| **A ring in mapped memory, which the lab drains** | Exact times of all validators. It costs the validator no system call, and outlives a kill |

The lab reads `/proc` itself, because a paused validator cannot. `BenchmarkReadConsumption` took 0.30 to 0.37 ms for one process on a busy virtual machine,
so the limit of 128 validators a second is about 5% of a core. The history keeps every sample, because the end of a drain is known only afterwards.

Two metrics were blind in the very cases that matter. The `applied` phase omits the blocks of catch-up, so a validator that lags had no late observations;
the lab therefore takes the commit of every block, and counts a block that was never applied until the last sample. `obtain_batches` omitted a wait that ended
because the block was superseded; it now includes it.

A wrong guess: the undisturbed interval first ended at the fault's start. In a halt of 16 validators, its slowest 1% then waited 20.7 s against a typical 3.0 s, because the transfers
of the last round were caught by the halt. It now ends 5 s earlier, like `usual_p99`.

## Clients on other hosts

The API without TLS is the operator's, and only on loopback. So on several hosts each validator also serves the members' API, and clients use TLS and their firm's access key there.
A client still prefers the gateway on its own host, which keeps the figures comparable with those of one host.

Responses of one validator now carry the times of several clocks. The rule that a head never goes back allows a second of skew for those of another host, and none for the others.

## A lost history

| Option | Result |
| --- | --- |
| Replay on, and stop checking the accounts that unknown entries may touch | Not built. It loses the busiest accounts, and the Merkle root of nearly every block |
| Hosts list the entries of the blocks that they store | Not built. That is one request for each entry, and a block's export has no positions or results |
| **Two other hosts look up each transfer, 4,096 in a request** | Each of 240 hosts would get about 12,500 of 1.5 million. The Merkle roots still prove the result |

The lookups first ran after a host's audit. In a test on busy cores they recorded too little, probably because the audit outlasted the drain; after a long halt every host would be in that state.
They now start 3 s after the load, beside the drain. With the lab of one of eight hosts killed in mid-load, the checker reported that history, its 399 unresolved transfers and its dead
validator, and replayed every block. Without the history of a connector's host, the payments of its blocks are replayed, but their roots cannot be rebuilt.
