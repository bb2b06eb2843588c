# A reformatted retry got AM05

Found by a model tester. Script: `connector-retry-number-format`.

**Symptom.** The retry of a settled message with `19` for `19.00`, or `+00:00` for `Z`, got `RJCT AM05`, whose remedy is a new key.

**Cause.** The canonical form normalized amounts and zoned date-times, but no rates, integers, dates or times of day.

**Fix.** It normalizes every numeric and temporal type. The comparison recomputes both digests from the messages, so stored payments still match.

**Cost.** The audit log has the digest. A message with such an element that is open during the upgrade counts twice against that day's limit.

**Test.** `TestRetryWithOtherFormsOfItsValuesGetsTheFirstStatus`.
