# A start exited after two index rebuilds

**Found by** a model tester's recorded check, once in 28 runs: "replay block 769: index is damaged, and must be rebuilt: write the state at height 84: damaged data: chunk 6 of changes/chunks".

**Not reproduced.** One run of the same seed on release 0.5 had no exit. Neither had 13,500 starts after random damage of `changes/`, `index/` and `ids/`, so two rebuilds do remove damage that precedes a start.

**Probable cause.** That check also flips bits while a validator runs or starts. Damage during the second rebuild was fatal, because the loop counted rebuilds and not causes.

**Fix.** A start gives up only on a cause that two rebuilds have not removed.

**Tests.** `TestStartRebuildsForAsLongAsItFindsNewDamage`, and `TestNoDamageOfDerivedFilesStopsAStart`, which passed before the change too.
