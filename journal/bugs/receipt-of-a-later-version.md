# A receipt of a later protocol version was called invalid

- **Found by** a model tester, with 6024621's `verify receipt` and a receipt of protocol version 4.
- **How it showed.** The command printed "The receipt is NOT valid.", although its exit status, 1, means that it has no verdict.
- **Cause.** Every failure had that text.
- **Fix.** `unsupported_version` has its own.
- **Test.** `TestReceiptOfAnUnsupportedVersionGetsNoVerdict`.
