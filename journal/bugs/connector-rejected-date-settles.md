# Equal content settled after a final RJCT

Found by a model tester. Script: `connector-rejected-date-settles`.

**Symptom.** A transaction got `RJCT DT01`, and settled with another `CreDtTm` or without its envelope.

**Cause.** `GetPeriod` compared the deadline with a start that depends on elements which the comparison of retries ignores.

**Fix.** Only the earliest start of any equal message makes the rejection final. Otherwise the answer is `PDNG` until the deadline, and then `TM01`. Checking every reason code found the same mistake here:

| Cause | Depends on | Now |
| --- | --- | --- |
| `BizPrcgDt` without a zone | The envelope | `PDNG DT01` |
| A size under twice the limit | Whitespace and the header | `PDNG FF01` |
| Two transactions that share a key | The other transaction | `PDNG CH21` |
| A wrong count, total or header beside a known transaction | The message | `PDNG` with the reason |
| `GrpRtr`, or the message's `SplmtryData` | The message | `GrpSts` `RJCT`, which is about that message |
| A return that contradicts an original found by `TxId` | The index and the routing table | `PDNG` |

**Cost.** These inputs get a final answer only once they are corrected.

**Test.** `TestTransactionThatCanSettleInAnotherMessageIsNotRejected`.
