# Unread responses exhausted a validator's memory

Scripts: `api-public-http2-streams-exhaust-memory`, `api-unread-responses-exhaust-memory`, `api-unread-registry-exhausts-memory`. Model testers found them.

**Symptom.** A host without a credential opened HTTP/2 streams with a window of 0, and took a validator past 4 GiB in 30 s. A member did
the same with submissions of 16,384 transfers whose responses it never read.

**Cause.** Each quota ended before the response was written, refusals held none, and the quotas counted requests and not bytes. No handler
can cover everything: net/http writes the end of a response after the handler returns, and answers oversized or invalid headers by itself.

**Fix.** Each pool of connections has a memory limit, and above it the firm or host that holds the most loses its largest connection.
`meteredSocket` sits between TLS and net/http, reads the HTTP/2 frame headers of both directions, and charges a stream from its first frame to its last.
Handlers add their headers, bodies, outcomes, pages and encoded responses. The routes whose response grows with the consortium are encoded on a worker.
The server that stands in during a checkpoint sync uses the same pools.

| Rejected option | Why |
| --- | --- |
| Hold the request quota until a flush | It misses refusals and net/http's own responses, and 8,192 requests of 10 MB are still too much |
| A short write timeout | It bounds time and not memory: header compression makes a stream cost its sender a few bytes |
| The write scheduler hook of `x/net/http2` | Deprecated, and without effect from Go 1.27 |

**Cost.** A few more uses of one mutex for each request. All members together have about 32,000 open streams, so four firms at their limit of 8,192 fill the
pool, and the largest then reconnects. Frames from clients have at most 16 KiB. The charges are estimates. With one member and 200 public hosts at once, for 20 s each,
a validator peaked at 1.0 to 1.5 GiB for unread streams, hundreds of header fields, unread bodies and unfinished HTTP/1.1 headers. The first estimates for bodies allowed 3 GiB, and were raised.
The CPU time of handshakes and of refused streams is not bounded: those floods took up to three of the validator's four cores, and on a busy host it once fell three blocks behind.

**Tests.** `TestEveryRouteBoundsTheMemoryOfAReaderThatNeverReads`, `TestEveryRouteChargesAnUnreadResponse`, and `api/memory_test.go`.
