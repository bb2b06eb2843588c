# verify called a shorter fork valid

A model tester found it. In `clients-verify-misses-shorter-fork`, a validator or export that ended below the verified head gave exit status 0 without a comparison. In `clients-verify-ignores-min-height`, that flag had no effect.

**Cause.** The chain keeps only its head, so it had nothing to compare a lower block with. The clients of `verify` were built without the flag.

**Fix.** The parent hashes in another source link the head to that height. A different block with the head's validators is a fork; with other validators, or without such a source, verification is incomplete. Keeping every hash would take 500 MB a year.

**Cost.** A lone validator that is two or more blocks below the state file now gives exit status 1. Exports may be read twice.

**Tests.** `TestVerifyComparesASourceBelowTheHead`, `TestVerifyRequiresMinHeight`.
