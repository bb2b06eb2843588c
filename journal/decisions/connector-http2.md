# 20,000 open requests a second in one connector

The target is 20,000 single JSON requests a second on 3 cores, with a p99 of 3.5 s and under 1 GiB. That is 150 µs of CPU time for each. A request is open
until its block is certified, so about 50,000 are open just before a block, and 40,000 are answered just after it.

All figures are from `BenchmarkConnector/JSON` on a 32-core AMD EPYC host, three runs that alternate with ec07d0b, unless stated.

| Design | CPU time for each payment | p99 | Peak memory |
| --- | --- | --- | --- |
| ec07d0b: net/http, no budget (8 s of load; 12 s) | 212 to 240 µs; 185 to 226 µs | 9.1 to 11.4 s; 8.5 to 16.9 s | 2.3 to 2.5 GiB; 2.7 to 3.4 GiB |
| net/http with the budget and a memory limit (one run, load average 33) | Not finished after 100 s | | 1.6 GiB |
| The same, decoding on pooled goroutines, and no reads above the memory limit: commit a30c323 (8 s) | 560 to 697 µs | 27 to 35 s | 995 to 1,089 MiB |
| `h2server`, with detached requests (12 s) | 116 to 126 µs | 3.4 to 5.1 s | 711 to 819 MiB |

In those runs the load generator and the validators could use the connector's cores. With `taskset` keeping them off, in three more pairs of runs:

| Design | CPU time for each payment | p99 |
| --- | --- | --- |
| One write for each response: commit 82d73f2 | 125, 126 and 151 µs | 3.55, 3.44 and 8.46 s |
| A busy connection pauses 20 ms after a small write | 118, 126 and 121 µs | 3.39, 3.59 and 4.78 s |

In the last pair, the virtual machine waited 20 and 57 s for the host's CPUs. So the pause's gain is within the noise; writes were 12% of the profile before it, and it was kept for that.

## The order of the answers

Later runs had a p99 of 5 to 12 s, which looked like a regression. The profile was as flat as before. Two other causes showed:

- The load generator, a goroutine of net/http for each open request, used 10 to 20 cores, and the guest lost up to 8 more to its host. It now writes the same frames itself.
  That alone did not help on a slow host: once 60,000 payments are open the budget refuses, and a refusal costs most of what a payment does.
- A log of each call's times showed that a block's 40,000 outcomes arrive within 0.1 s, and are answered over 0.9 s in random order. So the payment that had already waited 2.5 s was often last.
  They now wait in one queue, oldest first.

The variants of a row ran at the same time, each on its own 3 cores, so they disturbed each other equally.

| Change | Before | After |
| --- | --- | --- |
| No timer unless a request reads the ledger; reused audit records; buffers of the right size (14,000/s) | 147 and 149 µs | 138 and 129 µs |
| Reads of a busy connection 20 ms apart (not kept) | 118 and 124 µs | 122 and 121 µs, and 0.1 to 0.2 s more at the median |
| Oldest first | p99 3.85 s | 3.18 s |

Not tried: encoding responses and audit records without reflection.

## Why net/http failed

A heap profile had 8.5 KiB for each open stream before any of the connector's own data: a 4 KiB response buffer, the request, two header maps, contexts and timers.
The handler's stack added 4 to 16 KiB. The first guess was that small stacks would do, since 50,000 × 14 KiB is 680 MiB. They did not. With that much live memory
under a limit of 900 MiB, collection took 60% of the CPU time, most of it in scanning stacks and streams. Requests then stayed open longer, which made it worse.

The budget did not help, because net/http has spent the memory and most of the CPU time before a handler can refuse. A refusal cost nearly as much as a payment, and callers
retried. So the memory limit alone made the connector three times slower than ec07d0b. Pausing reads held the memory near 1 GiB, and did nothing for the rate.

## The server

Only the stream states and flow control are ours: `golang.org/x/net/http2` parses and writes the frames, and does HPACK. HTTP/1.1 and TLS stay with net/http. A handler
runs on a pooled goroutine, and a single payment detaches from it. Its outcome's callback buffers the response, which one goroutine for each connection writes.
Collection fell to 7% of the CPU time, and stacks from 240 MiB to 13 MiB.

The cost is about 960 lines of protocol code on a port that takes payments. They have a fuzz test, tests with hand-written frames, and these bounds:

| Excess | Bound |
| --- | --- |
| Streams, also ones that the client has reset | Charged to the budget from HEADERS until the handler has finished |
| Frames that cause answers (PING, SETTINGS, refused streams) | The connection is not read while 64 KiB of output is unsent |
| Header blocks | The framer's limit of 16 KiB |
| Handlers that have not started | 64 in all, after which connections are not read |
| An upload, or one write of a response | 30 s |

h2spec passes 136 of 145 cases against a connector without TLS. Five of the others expect an error for a frame on a closed stream, which this server discards, because the
client may have sent it before it saw a reset. Two are about priorities, which RFC 9113 deprecates. One sends an invalid preface, which is answered as HTTP/1.1. One has a wrong
`content-length` on a route that answers before it reads the body.

A message of one transaction detaches too. While it waited on a goroutine, 4,000 pacs.008 a second filled the budget: 1,753 refusals and a p99 of 4.6 s in one run at a load
average of 29. Requests of several payments still wait on one.

## An independent review

A model that wrote none of the server read it against RFC 9113 and `golang.org/x/net/http2`. It found no way for a response to reach another request. Each fault below has a test that failed.

| Fault | Needs a token | Fix |
| --- | --- | --- |
| A reset stream returned its reservation, but stayed in the send queues for up to 30 s. The map of streams never shrank | No | Both are compacted once more streams have closed than are open |
| A request that was refused behind a closed window buffered 256 KiB of body, twice a connection's reservation | No | The body is discarded when the handler ends |
| Each byte of window restarted the timeout, so a slow reader held a page of 4 MiB for ever | Yes | One write has 30 s, as over HTTP/1.1 |
| A response header over 16 KiB, such as the redirect of a long escaped path, was one frame, which ends the connection | No | Status 500 above 4 KiB. With CONTINUATION, the encoder's buffers took a connection to 496 KiB |
| Each SETTINGS that raised the window visited up to 16,384 streams | No | 100 on a connection |
| A request with a used stream ID was ignored | No | A connection error |
| curl 7.88 showed a stream error instead of the 413 | | The reset waits a second, and the response has `content-length`. With only the first, curl waited for the reset |

By reading: each WINDOW_UPDATE visited every blocked stream, and now only those that it lets send. A TLS connection that is flooded with PINGs and not read took 322 to 339 KiB, against 168 KiB reserved; it now reserves 296 KiB.
The fuzz target ran for 10 minutes, 2.8 million inputs, without a failure.

What stands: a peer without a token can hold the whole budget, with idle connections or with responses that it does not read, as it can over HTTP/1.1. Memory stays bounded, and others are refused.
