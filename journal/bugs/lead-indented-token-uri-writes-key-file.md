# A URI with a leading space became a key file

**Found by** a model tester. `keys generate` wrote an extractable key under a name that had the PIN.

**Cause.** Any text that did not start with `pkcs11:` was a path. **Fix.** Leading spaces are ignored. Other text with that scheme after punctuation, or with a URI's query attributes, is a malformed URI.

**Cost.** None. **Test.** `TestMisspelledURINeverBecomesAKeyFile`.
