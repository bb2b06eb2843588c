# Pending transfers in the connector

A connector keeps no state that another one needs. A reservation has two steps by two firms, so each step, its retry and the wait for the ending had to follow from the ledger alone.

| Question | Decision | Why not the other option |
| --- | --- | --- |
| How a firm opts in to instant payments | A flag in the registry, which it sets itself | A row in each payer's routing table lets a stale table settle payments that the payee wanted to screen, and needs 59 firms to edit a file |
| Waiting for an ending | One reader of the pending feed, with the latest 32 MiB in memory | A long poll for each payment needs 2,000 a second, and a validator allows a firm 64 |
| The payee's list | The open ones from the state, then the feed from that height, behind one cursor | The feed alone makes a new reader pass every ended reservation. The state alone cannot be awaited |
| That cursor | A position | The validator's cursor exists only for a whole page, and the ISO 20022 route delivers one message |
| An answer's ID | A hash of the reservation, the kind, the amount and an optional key | With only the reservation, a rejected post would block the correct one. With the void's reason, validators could guess that from the ID |
| A wrong preimage or amount | 400, and nothing is signed | The ledger's rejection takes a round, and shows the preimage |
| A retry of a reservation | `reserved`, also after its ending | A result at a position never changes. A pacs.008 has one step for its sender, so its retry gets the ending |
| A deadline that is too near | An error, and a final refusal only once the ledger has passed it | Another connector may have signed the same request while it was still far enough |
| The deadline of an instant payment | In the reservation alone | A transaction's expiry would cost a signature for each payment |
| A void's reason | Encrypted remittance text, as `AC04: text` | A new type of plaintext would be unreadable for the command line, and unwritable for a plain client |
| Finding the payment of a pacs.002 | Only by its key | The reference index has no open payment, and its update would be on the path of each answer |
| The daily limit | Charged at the reservation; the ending frees the rest | Charged at the post, the payee would decide whether the payer's limit holds |
| How a message asks to be queued | The parameter `queue_until` | `SttlmPrty` or a deadline alone would turn today's final `AM04` into a payment that settles hours later |
| The answer to a queued message | `ACSP` at once | A wait for the ending holds each request for all of `wait_ms`, and `PDNG` does not say that the ledger has the payment |
| A request's order in a queue | One transaction a round, until one of its payments has settled at once | The balance does not show whether an earlier payment holds the queue back |
