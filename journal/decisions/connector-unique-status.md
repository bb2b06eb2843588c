# A final status needs exactly one matching payment

**Problem.** A pacs.028 could get the final status of another payment. The firm's own payment answered as soon as it matched, and any other `MsgId` with its UETR counted as a retry's.
So `RJCT` of an own message, or of a return whose `RtrId` was a generated `TxId`, answered for a received payment that settled.

**Rule.** An own payment's final status stands only after a search of the received payments finds no match, whatever the token may see. Otherwise the answer is `CH21` without a status.
A `MsgId` that the own message lacks gets `PDNG`, because the payment that has it may not have arrived. The position, or the UETR with the firm's own `DbtrAgt`, settles both.

| Other option | Why not |
| --- | --- |
| Refuse a `RtrId` in the form of a generated `TxId` | That form is 32 hexadecimal digits, which is a common `RtrId`. It would also leave the reused UETR |
| Skip the search if both `MsgId` and UETR match | A firm that forwards a message unchanged has both twice |
| Require `DbtrAgt` in every request | Exact also before the other payment settles, but no standard request needs it today |

**Cost.** Without a UETR, `RtrId` or position, a request about an own payment now needs the reference index. Without a position it needs a current validator, which alone shows that no received payment matches.
Requests that fitted two payments, and got the own one's status by convention, now get none; seven tests asserted that convention or the retry's `MsgId`.

**Limit.** While the other payment has not settled, a request whose every reference is the own payment's does match exactly one payment, and gets its status.
Since release 0.6, that excludes [a payment that the firm forwards](../bugs/lead-status-of-colliding-payment.md).
