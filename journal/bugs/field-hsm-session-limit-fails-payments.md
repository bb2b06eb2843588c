# A token with few free sessions failed payments

**Found by** a model tester. Three connectors shared a token with 16 sessions, and a third of the payments got `CKR_SESSION_COUNT`.

**Cause.** The pool opened a session for each signature until it was full, and never closed one. That error also reset the module.

**Fix.** A signature takes the latest idle session, and surplus ones close after 10 s. Without a free session, a signature or a start waits within its timeout.

**Cost.** A burst after a quiet time opens its sessions again. **Test.** `TestCrowdedTokenOnlyDelaysSignatures`.
