# Shares cannot be recovered after an administration key's rotation

Script: `upgrade-shares-unrecoverable-after-administration-key-rotation`, by a model tester.

**How it showed.** `finalize` on the archived exchange directory refused the firm's current administration key.

**Cause.** The firm was found by the key that signs its messages, although decrypting needs only its first validator's transport key.

**Fix.** If the administration key is not a participant's, `finalize` finds the firm by the transport key, stores the shares of a result that a quorum has confirmed, and publishes
nothing. Every other step still fails. It costs nothing.

**Test.** `TestSharesAreRecoveredWithAnotherAdministrationKey`.
