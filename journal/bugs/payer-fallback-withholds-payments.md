# A fallback with a false height held payments for 50 s

**Found by** a model tester.

**Symptom.** With the own validator down, one of three fallbacks dropped submissions and reported the constant height 10^9. Each payment waited for its request's timeout.

**Cause.** The client notices a skipped request from the blocks that its validator shows, and that one never showed a new block.

**Fix.** A fallback's height counts up to one above the verified head.

**Test.** `TestFalseHeightOfAMuteFallbackDelaysNoPayment`: 51 s before, and now no more than with its true height, 7 s.
