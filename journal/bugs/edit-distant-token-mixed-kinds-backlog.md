# Mixed kinds of payment built a backlog at a slow signer

**Found by** a model tester, with `edit-slow-token-mixed-kinds-backlog`. After the limit of four open signatures, 200 payments a second of alternating kinds overloaded a token with 50 ms for each signature.

**Cause.** A bundle ended at the first waiting payment of another kind, so each had one payment. **Fix.** It skips those, and takes every later one of its kind.

**Cost.** None. **Test.** `TestSlowSignerOnlyDelaysPayments`, whose payments now alternate.
