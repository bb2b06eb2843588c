# A routing table that was cut off named another account

Found by a model's reading.

**Symptom.** A table that ended in `F1-20` instead of `F1-205`, after an interrupted copy or while it was being written, was loaded, so that agent's payments would go to `F1-20`.

**Cause.** The start of an account's number is a valid number.

**Fix.** A table that ends in a digit is refused, as a payment file is. `F1-0` is no exception, because a number may have leading zeros. A running connector keeps its previous table, and raises its alert.

**Cost.** A complete table without a final line break needs one. A table that is cut at a line's end cannot be told from a shorter one, so the manual says to replace it by a rename, as for the token file.

**Test.** `TestRoutingTableThatMayEndInsideAnAccountIsRefused`.
