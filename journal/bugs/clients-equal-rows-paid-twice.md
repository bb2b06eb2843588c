# Paid rows among many equal ones were paid again

A model tester found it. In `clients-equal-rows-paid-twice`, 3 of 40 equal rows were paid, all amounts were corrected, and the search found none of the three.

**Cause.** It tried only a few more counters than it had seen payments.

**Fix.** The marker's row count bounds the counters; see [clients-fifth-attempt-paid-twice.md](clients-fifth-attempt-paid-twice.md).

**Cost.** More derivations, up to 2^27.

**Tests.** `TestEditedPaymentIsFoundAmongManyEqualRows`.
