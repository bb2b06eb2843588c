# An alert counted reservations as rejections

**Symptom.** `DovetailTransfersRejected` fired at every node above 10 reservations a second. A model tester found it.

**Cause.** Its selector excluded only `settled`, and predated six other results that are no rejection.

**Fix.** It excludes those of `Result.IsRejection`. It costs nothing.

**Test.** The healthy validator of `deploy/alerts_test.yml` has all six at 20 a second.
