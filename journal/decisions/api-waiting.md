# Waiting for outcomes in the API

## Problem

A gateway validator holds 1,300 to 6,000 transfers that wait for their block, and all of them wake at once. The time
to answer the last one adds to the p99, and the work counts against a budget of 0.20 core for the whole validator.

## Design

One goroutine reads each new block's outcomes from memory and looks each key up in a table of waiters. A request is one
subscription with one channel, whatever its number of transfers, and wakes only for a block that concerns it. It
subscribes before it looks its IDs up, so no commit falls between the two, and it can conclude `expired` from the
table's progress without another lookup. Outcomes stream as NDJSON, so many transfers share a request without sharing
a latency.

## Measurements

`go test ./internal/validator/api -run xxx -bench SubmitAndWait -cpu 1`: blocks of 2,000 transfers of 500 B, over HTTP/2 on
loopback, on an in-memory file system. Client and server share the one core, and the CPU figures include both. The
host (AMD EPYC, 32 vCPUs) had a load average of 200 or more from other work, so trust only the ratios.

Three runs of each row, with all requests on one connection:

| Transfers in a request | Content hash at wake | Accept, µs a transfer | Wake, µs a transfer | Last outcome after the commit, ms |
| --- | --- | --- | --- | --- |
| 1 | `GetEntry` | 162-180 | 106-113 | 210-224 |
| 1 | in the block's outcomes | 162-170 | 109-120 | 217-237 |
| 10 | `GetEntry` | 36-43 | 14-18 | 28-36 |
| 10 | in the block's outcomes | 43-46 | 14-16 | 28-31 |
| 100 | `GetEntry` | 26-28 | 10-12 | 20-23 |
| 100 | in the block's outcomes | 26-27 | 8-9 | 17-19 |

A waiter needs the certified content hash to tell its own result from `id_conflict`. I expected `GetEntry` to dominate
the wake. It costs about 2 µs here, visible only at 100 transfers a request; on a real disk it adds two reads. The hash
stays in the outcomes.

The request is what costs: one transfer alone takes five times the CPU of one in a request of 10. A profile of the
single-transfer case showed 16% in the unbatched signature check and 11% in `roundRobinWriteScheduler.Pop`: net/http
walks the open streams of a connection for every frame that it writes, and waiting requests are open streams.

| Streams on a connection | Accept, µs | Wake, µs | Last outcome, ms |
| --- | --- | --- | --- |
| 16,384 | 168 | 97 | 194 |
| 500 | 198 | 65 | 130 |

That is one alternating pair only. I chose 500, for the shorter wake. My guess for the dearer accept is that a burst
dials one connection for each request that finds no free stream; the client now has `MaxConnsPerHost`, whose effect
is not measured.

## Not built

Batching signatures across requests would save about 35 µs for each single-transfer request, by the unit costs of
single and batch verification, but needs a delay to fill a batch. Clients with high rates get that gain, and the larger
one in HTTP, by sending several transactions in a request.
