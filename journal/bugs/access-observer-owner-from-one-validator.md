# A faulty validator named another firm as an observer's owner

**Symptom.** The first validator changed the ID in its diagnosis. Another firm then exported blocks and read metrics at the observer, and its own firm could not. A model tester found it.

**Cause.** The owner, the reachable and ready stake, and the evidence all came from the first answer.

**Fix.** The owner is `observer.firm`. Without that key, it is the firm that every validator that has answered names, and nobody while they disagree. The stakes are the lowest that a current validator reports,
and the observer verifies each proof of equivocation.

**Cost.** Every validator gets two requests in 2 s, instead of only the first. A faulty one can still understate a stake, which raises an alert.

**Test.** `TestOneValidatorNeitherNamesTheOwnerNorHidesOrForgesAFault`.
