# An expired group was refused while its renewal could settle

Found by a model tester. Script: `connector-expired-group-then-settles`.

**Symptom.** A firm approved a group again, with the same keys and a later expiry, and then repeated its first request. That got the final `refused` with `group_expired`, and later `settled`.
Commit cd6a754 made it `pending` at the approving connector only. If the renewal settled during that wait, one response had a `refused` and a `settled` leg, which a model found by reading.

**Cause.** A leg's content omits the expiry, and an approval is in no block. So an expiry proves nothing about the legs.

**Fix.** After an expiry, the connector certifies a marker under the ID of each of its firm's legs, and submits the group again. The ledger has then either the renewal, and the answer is its outcome, or the markers,
and no approval can settle the group. A marker names the expiry, so every connector repeats `group_expired`, and the leg's account, so a token reads only its own.

**Cost.** The refusal takes a round and a lookup, so it needs a `--node`. A group that was refused cannot be renewed with its keys: that gets 409, with the remedy. A late retry at another connector can cancel a renewal,
which is then refused too. A second firm that sends the expired group gets 409 instead of 422. A connector of 6024621 writes no marker, and answers 409 for a group that has one.

No design has a final refusal and also keys that can settle later. The others were:

| Option | Verdict |
| --- | --- |
| The status `expired`, which says nothing about the keys | Tried and removed. It contradicts the released `openapi.json`, and released callers would still read status 422 as final |
| Keep `refused` for a request whose legs settled after its expiry | The answer would never change, but it would deny a payment that has moved money |
| Answer `pending` after the expiry | No expired group would have an outcome, and released callers would retry for ever |
| A marker before each approval | Misses later renewals, and approvals by a command or a released connector |

**Tests.** `TestRefusedGroupNeverSettles`, `TestExpiredGroupAndConcurrentRenewalAgree`, `TestRenewalSettlesEveryLegOfAWaitingRequest`, `TestExpiredGroupReleasesItsLimitAndKeepsItsAccount`
and `TestExpiredGroupIsNotRefusedWhileItsRenewalCanSettle`.

A model tester noticed that the retry of an expired group got 429 once the daily limit was used up: its marker has other content, so it was no earlier attempt. The connector now repeats the refusal from the marker, without signing, at the cost of one lookup (`TestRetryOfAnExpiredGroupNeedsNoDailyLimit`).
A model's reading found the same with 403, after the token's `payment_limit` or `accounts` had changed, and separate processes confirmed it. That retry gets the refusal too. It must have the marker's key, expiry
and debit account, so a token learns nothing about a group that it cannot state. A group that gets 403 takes one more lookup (`TestRetryOfAnExpiredGroupKeepsItsOutcomeAfterATokenChange`).
