# A key with `CKA_ALWAYS_AUTHENTICATE` could not sign

**Found by** a model tester. Every command failed with `CKR_USER_NOT_LOGGED_IN`.

**Cause.** Such a key needs a context-specific login after each `C_SignInit`. **Fix.** It gets one, with the same protection against a wrong PIN.
The same check against the standard showed that version 3.0 names no DER type for `CKA_EC_POINT`, so a bit string and a `SubjectPublicKeyInfo` are now read too.

**Cost.** The logins of such a key are sequential. **Tests.** `TestKeyThatNeedsThePINForEachSignatureSigns`, `TestEveryEncodingOfAPublicKeyIsRead`.
