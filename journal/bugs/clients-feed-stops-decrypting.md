# A followed feed stopped decrypting after a key rotation

A model tester found it. In `clients-feed-stops-decrypting`, every later line had ciphertext.

**Cause.** The keys, or the failure to read them, were kept for the life of the process.

**Fix.** Each page with an encrypted reference reads the directory again.

**Cost.** One read of the keys for each such page.

**Tests.** `TestFollowedFeedDecryptsAfterAKeyRotation`.
