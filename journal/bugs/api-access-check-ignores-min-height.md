# Access was judged before the height of the answer

Scripts: `api-access-check-ignores-min-height`, `api-revoked-key-reads-by-late-body`. A model tester found both.

**Symptom.** At a validator one block behind, a new access key got a final 401 and a revoked one read a balance, despite `min_height`. A lookup whose body
came late read a transfer that settled after its key's revocation.

**Cause.** The key was checked once, before any wait, and each route had to remember to check it again.

**Fix.** `authenticateCaller` waits for `min_height` before it refuses an unknown certificate or admits a read. Every write of a response, and every error, then checks
the key again, so no route can omit it. A submission is checked up to its last lookup; the outcomes of what it queued are its own, so a key can revoke itself.

**Cost.** An unknown certificate with `min_height` waits up to a second for its 401. One pointer comparison for each write.

**Tests.** `TestNoRouteAnswersAKeyThatIsRevokedAfterItsRequestWasAdmitted`, `TestUnknownKeyIsNotRefusedBelowMinHeight`.
