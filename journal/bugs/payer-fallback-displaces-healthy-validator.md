# A faulty fallback drew payments away from a healthy validator

**Found by** a model tester.

**Symptom.** A fallback announced each height early, and answered the read of that block once it existed. The firm's own validator seemed to lag, and 25 of 300 payments went to the fallback.

**Cause.** The client dated a verified block at the fallback's announcement.

**Fix.** It dates the block at most two check intervals before the verification, which is about what an honest announcement precedes it by, and is below the limit of a lag.

**Test.** `TestFallbackThatAnnouncesBlocksEarlyGetsNoTransfer`.
