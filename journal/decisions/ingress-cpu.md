# The ingress validator: retries, small requests and whole batches

All runs were on one shared host, where one build varied by a quarter between minutes. "Before" is 1e819df6. No run had a violation.

## Settled retries in an overload

`retry-storm-4` at its full rates, with seed 665158736 and phases of 8, 8 and 26 s, certified 15,900 transfers/s in the burst and answered 5,400. A late worker queue refused every request unread, so a settled transfer
returned up to 40 times. Such a request now waits in a second queue of its caller, where the caches answer it and the rest is refused. The two queues share the workers evenly, and the second has the same limit on its delay.

| Three alternating runs | Before | After |
| --- | --- | --- |
| Outcomes/s in the burst; the target is 16,000 | 5,400; 10,200; 11,800 | 23,500; 23,500; 27,000 |
| From its end to the last second above the usual completions | 18; 15; 11 s | 7; 5; 5 s |
| The run's cores were busy, with other work too | 62; 63; 52% | 36; 48; 50% |

The runs after the change also had the shared verification below, and a calmer host except in the last pair. Two options were rejected by reasoning:

- Deciding by the time that a request has waited in the one queue: once the lookups alone fill it, nothing is admitted.
- Skipping the signatures of copies in a second batch: validators received 1.45 bytes for each payload byte, against 1.42 without retries, so copies are rare.

## CPU time

Four validators on four cores, 15 s, with one ingress validator. Figures are µs for each transfer, with that of the median validator in brackets, in three alternating runs.

| | Before | After |
| --- | --- | --- |
| 4,000/s from the `basic` client, four to a request | 128 (33); 123 (34); 131 (33) | 123 (36); 89 (27); 97 (28) |
| 5,000/s from the Go client | 61 (28); 74 (34); 63 (29) | 56 (27); 53 (27); 68 (32) |
| The lab's process in that run, % of a core | 30; 35; 31 | 21; 19; 24 |

- **Shared verification.** Above 600 small requests a second, one caller's requests of 5 ms share a call. In one profile each, their signatures fell from 30 to 20 µs. A request without a wait never shares, because a sequential client would get 200 a second.
- **Idle caches.** A gateway put every signature and outcome of the ledger into the retry caches, which took 3.5% of its CPU time on 24 hosts. They now fill only for a minute after a sign of retries.
- **The lab** decoded each request and outcome with `encoding/json`, and had a goroutine and a call for each transfer. The transfers of one millisecond now share a call.

## One batch for a request

The data plane cut a batch after each submitted transaction, so the first 32 KiB of a request left at once, and the rest waited 50 ms or for the next request. [A spread client](client-spread.md) made that the usual case.
It now cuts after the request's last transaction, or after 256. With 8 validators, `ingress: firm` and 4,500/s, in three alternating runs of only this change:

| | Before | After |
| --- | --- | --- |
| Batches | 1,043; 988; 994 | 666; 674; 671 |
| p50; p99, in ms | 571 to 574; 743 to 746 | 531 to 543; 707 to 717 |

## What stands in the way

- **The target of 60 µs in small requests.** Of 103 µs in one profile, any validator pays 33, and the handler takes 46, 20 of them for signatures. net/http's other goroutines take about 20.
  The connector's HTTP/2 server could save only part of that. It lacks flushing and deadlines, and its receive window is a quarter of the API's.
- **Large requests** add about 28 µs, of which the signature takes 16: the square root 5.5, and the sum 7.6. A client could send the hint, but would compute the same root.
- **From the certificate to the answer** takes 6 to 13 ms on an idle host. In `instant-wan-2000`, about 48 of the 55 ms were the time by which a median validator applies a block after the first certificate.
