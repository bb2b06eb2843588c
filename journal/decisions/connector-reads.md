# Reads that keep up

All figures are from `BenchmarkConnectorReads`, with a 20 ms round trip between connector and validator, on a loaded host. The steps are single runs. "Shared" means that
the network and the callers ran on the connector's 3 cores; otherwise the connector had 2 or 3 of its own. The earlier code was only run shared, where it waits for round trips and not for cores.

## One consumer of messages

**Problem.** Each request read one movement from the validator: 46 messages/s (two runs). A request without work takes 70 µs, which bounds the route at 14,000/s.

| Step | Messages/s | What bounded it then |
| --- | --- | --- |
| Cached pages of the feed, with the next one read in the background | 2,900 shared, 3,200 on 2 cores | Decoding was 45% of the profile, and in series with the consumer's round trip |
| The next 64 messages are decoded in the background | 6,600 on 2 cores | The round trip |
| `limit`, as `multipart/mixed`, instead of that | 10,600 shared | One goroutine decodes the page: 5,800/s for 3 KB |

- A page grows fourfold while its reader is sequential. With full pages at once, more readers than cache entries would each cost 1,000 movements for one.
- The cache answers only with a full page that has more after it. The first rule gave any page with more after it, which shortened a camt.054 after a read of one message.
- Multipart keeps each message byte for byte. A business file envelope would have to rewrite the XML declarations.
- A return cost a page one round trip for its original: 33 for 32 returns in virtual time. A page now reads them concurrently.

## Status requests

**Problem.** All requests shared 32 permits, which allow 1,600 reads/s at 20 ms: 1,400 answers/s for an own payment. A received one took a second read, which showed that no own payment was pending: 700/s.

The search route now reports pending transfers, and status requests have their own permits. Both then answer all of 4,000/s. XML parsing is a third of the CPU time.

**Overload.** With 20,000/s on one connection and 2 cores, 6,000/s were answered, but answers and refusals both queued for 4.1 s. Refusing before the parser halved that to 2.2 s.
A bound of 256 instead of 512 gave 2.0 s, and fewer answers, so it was dropped. With 3 cores the queue stays under 0.6 s. The remaining queue precedes the handler; the likely cause, not confirmed, is that the connection's reader and writer wait for the scheduler behind the answers.

## Classes

**Problem.** A connector cannot know that an ID is archived before it asks, so separate permits for each route still let archived lookups hold those of recent ones.

| Option | Result |
| --- | --- |
| Move a read to other permits after 250 ms | Not built: a slow link would move every read |
| Refuse excess archive reads at the validator | Not built: the client retries while it holds the connector's permit |
| **`Prefer: recent`, which gets `archived` at once** | Chosen. An archived read costs one more round trip. An earlier validator ignores the header |

Another firm's ID gets `archived` whether it is unused, recent or archived, because its decoy read is refused too. The validator classifies a stream by where it starts, and a bulk lookup moves at its first archived ID.
The classes still share a firm's rate of records and the history workers.

## An archived reservation during an outage

One such reservation failed the whole list of open ones, which is now given from the state, without that one's data. A list can be read again.
A feed gives each payment once, and a hub may return a payment without a creditor. So by default a feed still ends before such a payment, now after 4 s instead of the whole `wait_ms` plus 15 s, and `allow_missing_details` proceeds.
Keeping the references of open reservations at the validator would avoid that choice, but a post can be read at any later time.
