# The connector

A firm could pay only from Go. Any other language had to write the encoding, signing, retries and failover itself, and
payment systems speak ISO 20022. All timings below are from a 32-core machine with a load average of 80 to 165, where a
CPU-second does less work than on an idle one.

## Where idempotency lives

| Option | Crash | Two connectors | Cost |
| --- | --- | --- | --- |
| An outbox on disk with the signed bytes | Safe | Needs shared storage or a leader | An fsync before each signature, and state to back up |
| Deterministic encryption, so that a retry has equal bytes | Safe | Safe only while both use the same keys: a rotation by either firm turns a retry into `id_conflict` | A nonstandard use of HPKE |
| **The key decides the transfer ID; on `id_conflict`, read the first transfer, decrypt it and compare** | Safe | Safe | One lookup for each retry |

Only the last was built. Its consequences:

- The connector never reports `expired`, because another connector may have signed a later expiry. A fault of its own keys is
  `pending` for the same reason.
- A local refusal first looks the ID up. Otherwise a changed routing table would answer `RJCT` to the retry of a settled payment.
- A pacs.028 for an unknown transaction cannot be answered with certainty: a copy may be in flight elsewhere. Holding the request for
  the 2 minutes of an expiry is not practical, so a recent original gets `PDNG` and an old one `RJCT AG09`.
- The samples repeat one UETR with different `EndToEndId`s. A status request or return that matched on the UETR alone would answer
  for another payment, so both also compare that field.

## The encryption key

| Option | For | Against |
| --- | --- | --- |
| Convert the Ed25519 access key to X25519 | No ledger rule; every firm has one | A firm has up to 64, they may be in an HSM, and a revoked one gets deleted with the history that it protects |
| A fourth key role | Reuses `add_proven_key` | Released clients fail on an unknown role in `/v1/registry` |
| Keys in the routing table | No ledger rule | A rotation needs an edit at every firm |
| **One registry field, set by `set_encryption_key`** | Authentic, and released clients ignore it | Needs protocol version 2 |

HPKE to both firms for each payment took 1,046 µs (`BenchmarkSeal/NewDataKey`), which is 21 cores at 20,000 payments/s. With one data
key for each payee it takes 8 µs. The key first lasted 10 s; in wan-64, 60 connectors on one host then made 3,600 keys in the same moment, so it lasts
10 minutes. Every reference repeats the sealed keys, 166 bytes in all, so it can be read alone.

The samples are 2.5 to 3.5 KB, and a reference holds 4 KiB. Zstandard without a dictionary makes them 1.0 to 1.2 KB. A dictionary was not tried,
because it would be part of the stored format for ever.

## HTTP/2 streams

This was with net/http's server. [connector-http2.md](connector-http2.md) has its replacement.

A payment's request is open for a round, so 20,000 payments/s are about 46,000 open streams. net/http's write scheduler walks a
connection's open streams for each frame: 10% of the connector's CPU at 625 streams a connection. Over 16 connections, 20,000/s collapsed
into read timeouts.

The first fix was wrong: a limit of 256 streams. Go's client then dials once for each request that finds the connection full, and
`MaxConnsPerHost` does not bound that, because it stops counting a connection that its idle list has no room for. A lab run of wan-64 had
about 890 failed requests and a send delay of 13 s. The limit is 16,384 again, and callers spread their requests: over 256 connections the
same load had no failure.

Keeping a parsed pacs.008 until its outcome also cost memory and collector time. Between a run with it and 16 connections, and two without it
and with 256, the CPU time for a message fell from 821 µs to 631 and 488 µs. The load of the machine differed too, so the share of each change is not known.

Not tried: decoding on pooled goroutines, to keep waiting handlers' stacks at 8 KiB (stack growth is 7% of a JSON request), and a faster XML
tokenizer (`encoding/xml` is 19% of a pacs.008).

## The lab

The checker rebuilds each block's Merkle root, which needs the signature and the ciphertext that only the connector knows. A recording proxy in
front of separate processes would add a hop to the measured path, so the lab runs the connectors in its own process and records at their transport.
A connector that was changed to add 1 to each amount failed the run.

The price is that 60 connectors and 4,000 HTTP requests a second share the lab's heap and CPU: 3.5 cores instead of 1.3. Alternating 40 s runs of wan-64:

| Change | p99, connector | p99, basic | Load average |
| --- | --- | --- | --- |
| One connection to each connector | 11.22 s | 2.71 s | 110 to 165 |
| 16 connections | 6.06 s | 2.91 s | 90 to 160 |
| A data key for 10 minutes | 4.17 s | 2.60 s | 65 to 90 |

The load fell from row to row, so the gains are not those of the changes alone. A last 12 s run with a profiler had 2.79 s. Its profile is flat: collector
assists 11%, system calls 13%, the connector's handlers 11%. The comparison has to be repeated on an idle host; if it still misses, the next step is one process for each connector.

## A test that hung

The tests run validators in one process and start `xmllint`. Between fork and exec the child shared a data directory's `flock`, so reopening
the directory failed now and then. The lock is now released explicitly.
