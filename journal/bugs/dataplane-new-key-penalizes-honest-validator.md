# The first payments under a new key got their validator penalized

Script: `dataplane-new-key-penalizes-honest-validator`. A model tester found it.

**Symptom.** After a payment key was added, validators with a slower disk ignored the honest sender of its first batch, which then refused every firm for 4 s.

**Cause.** `checkKeys` excused unknown keys only if the receiver knew that it was behind. It does not know that while it writes the block with the key.

**Fix.** Such a batch is still not stored, but one proves nothing. Its sender is blamed for a second one that follows by 4 to 16 blocks, if no block has registered the key of the first.

**Cost.** A faulty sender can have such batches decoded for 4 blocks before its penalty, within its share, and no signature of them is checked. A receiver that refused
an honest batch fetches it when a proposal lists it.

**Test.** `TestSenderOfAKeyFromALaterBlockIsNotBlamed`.
