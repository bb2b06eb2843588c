# Two entries of an account shared a reference

Found by a model tester. Script: `known-repeated-entry-reference`.

**Symptom.** One proposal funded an account twice, and an importer dropped the second entry as a duplicate.

**Cause.** `AcctSvcrRef` was the position, which all actions of an operation share.

**Fix.** The second and later entries of an account at one position get a suffix. A notification that starts inside a proposal reads the block's earlier movements, so every page agrees with the statement. The two sides of a transfer inside a firm keep their position: each is unique in its account, and a change would book an imported entry again.

**Cost.** One more read for a page that starts with a governance entry.

**Test.** `TestEntriesOfOneProposalHaveTheirOwnReferences`.
