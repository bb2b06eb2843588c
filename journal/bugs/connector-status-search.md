# One read for a status request

**Problem.** A pacs.028 read four keys for each firm, because a payee knows neither the payer nor which attempt settled: 237 requests with 60 firms. Once a final status needed a unique match,
the firm's own payments cost the same. All open requests shared one queue of lookups, so at three times the capacity of 45/s each reached its timeout, and none was answered.
On a validator with an archive, each refused key also read a decoy from the archive.

| Option | Result |
| --- | --- |
| An index of received IDs in the connector | Bounded to recent payments, and empty after a start |
| A mode of `POST /v1/firms/{firm}/lookup` | Takes one of the firm's 64 permits for feeds and statements |
| **`GET /v1/firms/{firm}/transfers/{ids}`** | Chosen. The validator tests all firms' keys in one pass over its index, and reads only the used ones |

An own record with a position never changes, so it needs no second read. An own ID without one may be pending, and is read singly. So a received payment takes two reads.
A validator that lacks or refuses the route gets the single reads.

**Concealment.** Only the validator's own firm may search, because it can export every block. Its status requests for recent payments so do not depend on the archive.
Other firms first got one decoy for each search. That leaked: a cached entry took the decoy's turn, and with the archive down a second ID then gave 503 if it was used and 200 if not.
A decoy for each ID would still show, by the number of reads, that several firms have used it, as the banks of a chain do with one UETR.

**Overload.** At most 512 transactions are answered at a time, and the next request is refused at once. The queue for lookups is then short enough that every admitted request ends.

**Result.** With 60 validators, two connectors and the callers on 3 cores of a loaded host, 32 callers got 1,270 answers/s for an own payment and 533/s for a received one.
With 1,500 callers, 411/s were answered and 2,919/s refused, and none timed out. The goal of 4,000/s has not been measured with 60 firms on idle cores.
