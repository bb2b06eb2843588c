# Traces blocked a firm's proofs and feeds

**Symptom.** At 30 traces a second, half of a firm's proofs got 429, and its feed waited 6 s. A model tester found it.

**Cause.** A trace was charged 1,000 of the firm's records, and held a permit for lookups while it waited for that charge. The OpenAPI document said 100.

**Fix.** Traces have their own rate of 10 a second, and wait for it before they take a permit. One that would wait over 60 s is refused. The bound on their CPU time is unchanged.

**Test.** `TestTracesAboveTheirRateUseNoLimitOfOtherReads`.
