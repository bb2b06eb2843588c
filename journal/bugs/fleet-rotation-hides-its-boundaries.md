# `fleet rotate-keys` did not print its boundaries

**Symptom.** The manual said to delete the old keys "after the boundary". A rotation takes one block for each validator, so it can span two epochs, and the command printed neither boundary. A model tester found it.

**Fix.** Each result has `first_height`. For keys that an earlier run registered, it is an upper bound.

**Test.** `TestFleetRotationRegistersOnlyInstalledKeysAndResumes` compares it with the snapshots on both sides.
