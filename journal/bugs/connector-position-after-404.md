# A payment settled after the 2 minutes of a 404

Found by a model tester. Scripts: `connector-position-after-404`, and for the connector `core-expired-transfer-settles-after-halt`.

**Symptom.** A second connector's 404 said that only a payment of the last 2 minutes could get a position. One from an older request then settled.

**Cause.** A request's payments are signed one round after another. A locked block also commits after any halt, so no wall clock bounds a settlement.

**Fix.** The 404 and the manual no longer name a time: only a final outcome ends a payment, and sending the request again gives one. A time limit on signing was rejected. It would not hold across a halt, and each retry of a long unfunded sequence would spend it on the same prefix.

**Cost.** None.

**Test.** `TestNotFoundNamesNoTimeLimit`.
