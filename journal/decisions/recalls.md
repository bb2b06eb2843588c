# Recalls

A trial in a member firm's role could not send a camt.056 or a camt.029, and sent a payment of 0.01 with text instead. `docs/settlement.md` has the rules.

## The design, and the options that lost

| Question | Decision | Why not the other option |
| --- | --- | --- |
| The entry | A transfer of kind `message`, with amount 0 | IDs, retries, allowances, receipts, checkpoints, archives and audits then apply unchanged. An operation needs an administration key |
| The link to the payment | Inside the ciphertext. Each reader checks it | With a proof in the clear, as a return has, the ledger could reject a false link. But every firm runs validators, and would learn which payments are disputed |
| Its accounts | Number 0 of each firm | The payment's two accounts would nearly identify it, and may be closed |
| Its ID at a connector | From `CxlId`, or from the assignment and an index | A validator knows each UETR, and could test one against an ID that derives from it |
| What can be recalled | A payment that settled or was ever reserved | That never becomes false. If a full return or a timeout refused a recall, one connector could refuse what another delivers |
| What an answer names | The payment | A camt.029 has no `CxlId`, and a connector keeps no index of cases. So an answer without a recall is delivered too |
| The link to the pacs.004 | The payment's `returned_amount`, and the return's `return_of` | A second link would need its own check |
| Feeds | A third one, for both firms | Readers of the other two take each element for money, or for a pending transfer |
| A suspended recipient | Receives it | Its suspension is a likely cause of recalls, and a rejection would use up their IDs |
| Execution | With returns, on the serial path | A message reads no balance. The parallel path stays as it is |
| The response to XML | A pacs.002 with `ACTC`, without the payment's references | With `OrgnlUETR`, a `RJCT` would read as that of the payment |

## Measurements

On three cores of a shared 32-vCPU virtual machine with a load average of about 25.

`go test ./e2e -run '^$' -bench Recalls -benchtime 1x`, once: four validators with 250 ms rounds, their connectors and the caller. The TypeScript figure is from its live test.

| Request | 1, three times | 5,000 |
| --- | --- | --- |
| pacs.008, for comparison | 222 to 249 ms | 1.3 s |
| camt.056 | 247 to 382 ms | 1.6 s |
| Its retry | 2 to 4 ms | 1.4 s |
| camt.029 | 246 to 316 ms | 1.8 s |
| `GET /v1/recalls` | 1 to 3 ms | 1.5 s |
| `POST /v1/recalls`, Go, `dovetail recall send` | 245 to 253 ms | |
| TypeScript, twice | 255 and 257 ms | |
| `dovetail recall list` | | 2.1 s for 10,018 |

A plain transfer took 4.1 to 4.9 µs of the ledger's CPU time before the ledger's change, and 4.1 to 4.5 µs after it: four alternating runs of `-bench Reservations/plain -benchtime 100x`, with `GOMAXPROCS=1`.

## Wrong guesses

- **Refusing an empty message in the ledger** refused every recall of the connector, which validates a transfer before it encrypts. Readers report an empty one like any unreadable one.
- **The first tests missed 3 of 11 mutations.** One check of `CheckOriginal` was redundant, and the connector's lookups hid another. The third was a status request that finds a message.
- **The schema tests passed because they were skipped** without `DOVETAIL_ISO20022_DIRECTORY`. With it, they found that a camt.029's `Chrgs/AgtAcct` was refused.

## Messages that delay others

Any firm can name an archived or unused ID, and a validator reads its archive for both. So during an outage of the archive, one message stopped its recipient's list.

| Option | Result |
| --- | --- |
| Recognize an unused ID with the search route | Not built: the sender would name one of its archived transfers instead |
| Deliver the content without the check | Not built: a third firm could recall another's payment by its UETR |
| **Deliver the message as `unchecked`, without content** | Chosen for the JSON list and the Go client. It costs a page up to 4 s |

`GET /v1/iso20022/recalls` does so only with `allow_missing_details`. It has no document for such a message, so a consumer that ignores the header would lose a real recall.

That route also read the feed twice for each invalid message that it skipped: 2,004 reads for 1,000 of them and two recalls. It now checks a whole page, and a test bounds those reads to 50.

## What is left

- The lab's workload sends no message. The [promise check](../measurements/promises-0.5.md) does, and so does the ledger's model test, with floods, restarts, syncs and archives.
- The TypeScript client does not compare a retry that it has encrypted again with the first attempt. Such a retry gets `id_conflict`.
- Only the schemas of camt.056.001.09 and camt.029.001.10 were at hand. The versions before them are read with the same table of elements.
- A flood of messages, like one of returns, interrupts a block's parallel execution. That was not measured.
