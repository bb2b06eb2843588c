# A status by TxId needs the archive

Found by a model tester. Script: `connector-status-by-key-needs-archive`. Fixed for a connector that was in use before the outage, and open for one that starts during it.

**Symptom.** During an outage of the archive, a pacs.028 by `OrgnlMsgId` and `OrgnlTxId` got status 503, and such a return stayed `PDNG`, for a payment of a second ago.

**Cause.** Since the fix of [a wrong `RJCT`](connector-status-ignores-payment-with-uetr.md), these references need the reference index, which is built from the firm's history. It was built and updated
only by a search, when the blocks could be archived already. One failed read also discarded all that the update had read.

**Fix.** Once a connector has sent or delivered a payment's message without a UETR, it updates the index in the background. An update keeps what it read before a failure. The answers are the same as with an archive.

**Cost.** Such a firm's connectors read its latest 1,000,000 movements after each start, even if it never asks, and then its new ones every 10 s. A pause of 20 times each update's duration limits that to about 5% of the time. The CPU time was not measured.
A firm that states UETRs or sends JSON reads nothing.

**Why the rest is open.** Take two ledgers that differ only in an archived payment with a UETR, and with the same `MsgId` and `TxId` as a recent one. The right answers are a final status and `CH21`. A connector
that has never read that block sees the same data in both, so a final answer is wrong in one.

| Option | Verdict |
| --- | --- |
| Undo the earlier fix, or index only the readable blocks | Gives that wrong answer. A return would return the other payment |
| Let a settled payment with the key outrank earlier ones | Available, but `ACSC` for references that a rejected payment shares, and no help for a return or `RJCT` |
| A marker under each `MsgId` and `TxId` | Doubles the entries, and the payments of released connectors have none |
| Store the index on disk | Would cover a restart, but not a new connector, and adds a format that must follow forks and keys. Not built |

A UETR or a position needs no index, nor does sending the message again.

**Tests.** `TestStatusAndReturnByKeyNeedNoArchiveInARunningConnector`, `TestIndexKeepsWhatItReadBeforeAFailure`. `TestStatusByKeyNeedsNoArchive` is an expected failure.
