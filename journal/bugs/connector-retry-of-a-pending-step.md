# A retry of a pending step at another connector

## Problem

The promise check's `pending` workload retries every step at two connectors of a firm, one of which follows an observer. Its rule
`pending_connectors` found three answers that contradicted an earlier final one. The ledger was right each time.

| First answer | Its retry | Cause | Seen |
| --- | --- | --- | --- |
| 200 `reserved`, `queued` or `settled` | 400, the deadline is too near | Time had passed, and the connector's node lacked the first attempt's block | 3 times in 40 blocks of 2 s |
| 200 `settled`, of a post | 404 | The node lacked the reservation's block. A void and a cancellation had the same path | At 250 ms rounds, with a lag of 4 blocks |
| 422 `refused`, `deadline_passed` | 422 `rejected`, with a position | An earlier attempt's transaction outlives the deadline, and was certified later | 3 times in two runs at 250 ms |

A caller that lost the first answer takes a 400 as a failure and pays under a new key, or takes a 404 as a post that paid nothing.

## Options

| Option | Verdict |
| --- | --- |
| Confirm the 400 with a marker | It still misses an attempt that another connector has signed, and that has no position yet. Not built |
| A near deadline is `pending` until the ledger has passed it | Chosen. ISO 20022 messages already do that. A first request with a near deadline learns the cause at once, and its final outcome after the deadline |
| Let the transaction expire at the deadline, so that the refusal stays true | Payments with different deadlines would no longer share a signature. Not built |
| Sign a payment whose deadline has passed, and let the ledger reject it | Chosen. It removes a kind of refusal, and uses up the key |
| Confirm the 404 of an answer or cancellation with a marker | Chosen. A wrong ID now costs a round, and gets 503 during a halt. Concurrent requests share the marker |
