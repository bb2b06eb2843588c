# A routing table took 1,370 MiB

Found by a model tester. Script: `connector-routing-table-memory`.

**Symptom.** Changing a table of 61 MiB took an idle connector past 1 GiB.

**Cause.** Each identifier had its own Go map, and each table kept its source.

**Fix.** A table is one sorted array of rows with one array of keys, and keeps a hash of its source.

**Cost.** A lookup is a binary search. A clearing system of over 35 characters, which no message can name, is refused.

**Test.** `TestRoutingTableTakesLittleMoreMemoryThanItsFile`.
