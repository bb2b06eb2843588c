# Where a payment's time went

In a trial in a member firm's role, 43% of stake was paused for 7 s, and a payment took 7.4 s. No log or metric said why, and the connector had no latency metric.

## The validator

Package `timeline` appends one 64-bit word for each stage of a transfer: 60 bits of a keyed hash, and the event. A word with the time precedes
each new millisecond. Blocks and samples of a lost quorum share the log, so there is one bound, 32 MiB, and one "recorded since".
A read searches all of it, without a lock. The alternatives below were rejected by reasoning, and not built.

| Decision | Alternative | Reason |
| --- | --- | --- |
| An append-only log | A map from ID to times | A map misses the cache at each stage of each transfer, and reads are rare |
| A word for each transfer | Only times for each batch | Nothing stored maps an ID to its request, or to a batch that no block listed. The time is still shared |
| 60-bit hashes | 32 bits | One search in 1,000 of a full log would show another payment's time |
| "Proposed" is the certified header's timestamp | Record the local proposal or build | That would reveal a seat whose block lost |
| The command asks every `--node`, and shows each that accepted | Validators exchange times | It needs no peer message, and mixes no clocks |
| `lost_quorum` needs a gap between blocks and a failed reachability survey | Either alone | Lost probes would blame a quorum that voted. A gap alone is `late_block` |
| The payee gets no trace | The record's own access rule | It would learn which validators the payer uses, and when |

Stalls are subtracted from each stage before it counts as a backlog or a late proposal. Otherwise every outage would be a backlog too.

Two first attempts failed. Recording through an iterator of keys allocated twice for each call: 507 ns for a transfer, against 372 ns without.
A block was recorded only when its commit returned, which is after the answer, so an immediate trace sometimes lacked `applied`. The reader now records the head too.

Not recorded: refusals, which an overloaded validator makes before it parses a body, and the repetition of a validator's own unacknowledged batch, which can show only as `late_proposal`.

## The connector

A sampled request has three spans: itself, and the two phases of its last payment to end. `prepare payment` includes the wait for earlier payments from the same account,
which tells that wait from the ledger's. A span for each payment would make one request cost thousands.

Sampling has a rate, and no ratio, because a caller may sample every request. The first limit, 100 requests a second, took 4.0% of the CPU time at 200 payments/s; 25 takes 2.0%.
The OTLP exporter links gRPC's packages even for HTTP. The unstripped binary grew from 38 to 50 MB with this work.

## Cost

Three cores of a busy Xeon host ran `BenchmarkConnector -connector-spans`, in which every request has a sampled `traceparent`. A share is that of the `perf` samples
with a frame of this code or of OpenTelemetry, in one run of 8 to 10 s. It omits the garbage collection that they cause.

| Process | Load | Share of CPU time |
| --- | --- | --- |
| Connector | 40 pacs.008/s | 1.9% |
| Connector | 200 and 5,000 single payments/s | 2.0% and 2.1% |
| Connector | 20,000/s in batches of 100 | 0.8% |
| Four validators | 20,000/s in batches of 100 | 0.4%, or 0.18 µs a transfer in all |
| Four validators | 5,000 single payments/s | 0.2% |

Whole-process figures cannot resolve that. Three alternating runs at 5,000/s, with the first limit, took these µs a payment: 73, 73 and 71 before; 65, 80 and 74 without an endpoint; 72, 74 and 84 with spans.

In microbenchmarks, a forwarded transfer that shares nothing costs a validator 0.37 µs, or 1.9% of its 20 µs, and a search of a full log 18 ms. At the first charge of 100 records, any firm could thus use 1.8 cores of a validator; it is now 1,000.
A request costs the connector 0.2 µs without an endpoint, 0.7 µs if it is over the limit, and 16 µs if it is sampled.
