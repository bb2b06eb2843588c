# A key that root adds is unreadable to the validator

Found by a model tester, by reading.

**How it showed, and its cause.** `keys validator` as root wrote a file with owner root and mode 600 into the service's key directory. The validator could then neither load the new keys nor start.

**Fix.** A key set, an endorsement or shares that root writes get the owner of the key sets in that directory. It costs nothing.

**Test.** `TestKeySetThatRootAddsHasTheOwnerOfTheOthers`.
