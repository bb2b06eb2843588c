# Another system's reference was read as a position

Found by a model tester. Script: `connector-foreign-reference-read-as-position`.

**Symptom.** A return that repeated its original's own `ClrSysRef`, `20270109-4711`, was never paid.

**Cause.** The new comparison took every such text for a position.

**Fix.** The message's own reference matches. A payment at that position outranks it, and only a real position replaces the receiver, because a payer can write any reference.

**Cost.** A wrong position also searches the reference index.

**Test.** `TestReferenceOfAnotherClearingSystemMayLookLikeAPosition`.
