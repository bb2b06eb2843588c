# A valid cursor was unknown at a delayed validator with a slow clock

Script: `api-valid-cursor-refused-as-unknown`. A model tester found it.

**Symptom.** With a clock 10 s slow and packets 3 s late, a validator gave another's cursor the final `unknown_cursor`.

**Cause.** That answer needs a block that was certified after the request, and only the local clock said so.

**Fix.** The block must also be the second after the request, and its certificate must have this validator's vote. A validator that is blocks behind votes too late for that.
A first attempt estimated the time from the head's age, which a steady delay defeats.

**Cost.** The final answer takes up to 5 s. An observer, or a validator whose votes come late, answers the retryable `behind_min_height` instead.

**Test.** `TestSlowClockDoesNotMakeACursorUnknown`.
