# A return that could not be decrypted got AM05

Found by a model's probe, and reproduced on separate processes.

**Symptom.** At a connector without the firm's earlier encryption key, a pacs.028 about one of the firm's returns got `AM05`, "a payment with another TxId has this identification".
That happened for every `RtrId`, and for settled and rejected returns. A connector with the key answered correctly.

**Cause.** Such a return was described like one without a message, with its transfer ID as the `RtrId`, which contradicted the stated one.

**Fix.** An unreadable return has no known `RtrId`. Its position gives its status. With a `MsgId` or UETR, which only its message can confirm, the answer is `PDNG` and names the missing key.

**Cost.** None.

**Test.** `TestUnreadableReturnDoesNotContradictItsReturnID`.
