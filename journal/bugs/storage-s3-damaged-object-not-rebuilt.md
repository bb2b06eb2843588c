# An object that the store could not read was never rebuilt

Scripts: `storage-s3-damaged-object-not-rebuilt`.

- **Found by** a model tester.
- **How it showed.** SeaweedFS failed each read of an object with a changed byte. Nothing repaired it, and archiving stopped at the next summary.
- **Cause.** Every such error counted as an outage.
- **Fix.** An object counts as damaged if two reads of it fail, and after each another object is readable. [Timeouts count too](storage-s3-lost-volume-stops-archiving.md).
- **Cost.** Two unlucky failures cause a needless comparison.
- **Tests.** `TestObjectThatTheStoreCannotReadIsReplaced`. The first fix failed the script when the damaged segment was the only one, so uploads now continue and supply the other object: `TestOnlySegmentThatTheStoreCannotReadIsReplaced`.
