# An expired group was refused while its renewal could settle

Found by a model tester. Script: `connector-expired-group-then-settles`. Fixed at the connector that approved the renewal, and open at the firm's others and after a restart.

**Symptom.** A firm approved a group again, with the same keys and a later expiry, and then repeated its first request. That got the final `refused` with `group_expired`, and later `settled`.

**Cause.** A leg's content omits the expiry, and the client did not count an approval among the signatures of its ID.

**Fix.** Since commit cd6a754 it does, so the answer is `pending` until the renewal has an outcome or expires.

**Why the rest is open.** An approval is in no block, so another process sees the same ledger with and without it. The refusal's `detail`, the manual and `openapi.json` now say that it covers one `expiry_ms`, which is no fix.
Only the first of these options was built:

| Option | Verdict |
| --- | --- |
| The status `expired`, which says nothing about the keys | Tried and removed. It contradicts the released `openapi.json`, whose statuses are a closed list, so released callers would fail on every expired group. They would still read status 422 as final |
| Look up the legs before the refusal | The refusal already rests on a certified height without them. The renewal takes its positions later |
| Keep `refused` for a request whose legs settled after its expiry | The answer would never change, but it would deny a payment that has moved money |
| Use up a leg's ID with a marker before the refusal | Final everywhere, but no expired group could be renewed with its keys, and a late retry would cancel a renewal |
| Answer `pending` after the expiry | No expired group would ever have an outcome |
| A marker before each approval and each group | Exact for earlier renewals, at a round for each. Released connectors write none |

**Test.** `TestExpiredGroupIsNotRefusedWhileItsRenewalCanSettle`, whose last part is an expected failure.
