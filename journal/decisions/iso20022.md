# ISO 20022: final answers, identity and envelopes

A review of ec07d0b found messages that were answered wrongly: a status request rejected a payment that then settled, deadlines and clearing systems were ignored,
and a payee's parser read 1,000,000 where 1 had settled. The tests for those faults were written first; all twelve failed on that code. Timings are from a shared
32-core host with a load average of 26 to 43.

## What may be final

ec07d0b answered `RJCT` for whatever this connector could not send. But another connector of the firm may hold the same message with another routing table or clock.

| Option for an unknown agent or payment | Verdict |
| --- | --- |
| `RJCT`, if the message is old | The fault: an old message may have been sent again a moment ago |
| Wait a few blocks, look again, then `RJCT` | Right on a healthy network only. An exact bound needs the 2 minutes of an expiry, and a resend restarts those |
| Occupy the ID with a rejected transfer, so that the ledger decides | Exact, but a corrected message could not keep its UETR, and a read would write |
| **`PDNG` with the reason** | Exact and stateless. A mistyped BIC never gets a final answer, unless the message has a deadline |

Only the last was built. A deadline becomes the transaction's expiry, and `TM01` is final once a block is past it. The first version signed twice, the second time
with the earlier expiry. The client had recorded the later one, so the payment stayed open for 2 minutes; `SignWithDeadline` replaced that.

## Keys that collide

Two returns without `RtrId`, or two agents' payments with one `TxId`, have one transfer ID. A second ID for the loser of the first would let both settle. But ec07d0b
answers that loser `RJCT AM05`, so during an upgrade one message would be rejected and paid. They get `CH21`, which names the missing element. Inside one message
all of them are refused: if the first settled, the corrected message would pay it again under its new key.

The comparison of contents is computed from the stored message and is not stored, so it could change freely. Every new refusal first looks the ID up, even one for the XML's
encoding, so the parser records such a fault instead of failing. `testdata/messages_of_ec07d0b.json` has 21 messages with the IDs and plaintexts that ec07d0b's code made.

## Finding a payment by its TxId

The UETR is the transfer ID, so a `TxId` beside it needs an index.

| Option | Verdict |
| --- | --- |
| Derive the ID from the `TxId` | Changes released IDs |
| An alias entry in the ledger | Doubles the entries, and a payee cannot read it |
| An index on disk that always follows the feed | Finds any age, but parses every payment a second time for firms that never need it. Not built |
| **An index in memory of the latest million movements, read on demand** | 32 MB at most, and no cost until it is used |

Building it for 100,000 payments took 5.5 s on one core. Eight workers alone gave 4.6 s, because the first range of 16 blocks was too dense and was read twice.
Starting with one block gave 2.5 s. The same workers took a camt.052 of 100,000 entries from 12.9 s to 4.8 s.
Rejected payments are left out on purpose: a firm that tries again with the same `TxId` and a new UETR would be told the old rejection.

## A sender that the routing table has at another firm

Either the payer lied, or the table changed after the payment. A connector without the table's history cannot tell. Dropping the message loses the remittance in the second case, and
passing it on deceives in the first. The file's modification time would excuse every lie before any edit. So the message is delivered with the transfer's accounts as its agents.

## Classes of elements

One table has the union of all accepted versions, because a schema for each of 44 versions would be 44 lists to classify. A test walks each schema that it finds. It passed on 21 published schemas
(pacs.004, 008, 009, 028 and head.001); the other versions were checked once against structures derived from an open-source library's model classes. The same table lets a statement copy
structured remittance and stay valid, which 300 random transactions confirmed with `xmllint`.

The added checks cost little: 222 and 282 µs for a sample of 3 KB in two runs, against 222 µs in one of ec07d0b. Two thirds of that is `encoding/xml`, which was kept.

## Work that multiplied

ec07d0b copied and hashed the group header for each transaction: 5,000 with a header of 2 MB allocated 10 to 21 GB. Each shared element is now hashed once, and a header above 8 KiB
is refused before any copy, which takes under 80 MB. One element with 800,000 attributes allocated 215 MB inside the decoder; a scan for equals signs now refuses it first.

## Public samples

Of 86 public samples, 58 settle and 17 are returns or status requests whose subject a fresh ledger lacks. Three are covers' announcements (`COVE` or an advice), and are refused because the cover moves the money.
The other 8 are incomplete or not well-formed. That count is after one correction: 32 CBPR+ samples of one project have a `Document` of 2024 under a `MsgDefIdr` of 2019, which is a contradiction and is refused.

## What a second look found

Each of these passed the first tests, and has one now.

- A status request by `TxId` got the status of an earlier payment with that `TxId`, and a return could take that payment as its original.
- A payee's request about its own return, with no message type, got the status of the payment that it returned.
- A request about a received payment got the status of the forwarded one.
- A request after a resubmission got the earlier `AM04` while the resubmission was in flight. The request must now carry the number; without it, that cannot be known.
- An unknown element could hold a second amount, which a reader that searches by name finds first.
- A waiting request kept 6 MB of its document, through substrings of padded identifiers.
