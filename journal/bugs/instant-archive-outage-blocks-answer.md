# In an archive outage, a payee could not accept a new instant payment

Found by a model tester.

**Symptom.** The answer got `PDNG` if the `TxId` had the form of a transfer ID, or the payment was a resubmission. For the same cause, any firm's recall of an unused ID stopped its recipient's `/v1/iso20022/recalls`.

**Cause.** A validator refuses the lookup of another firm's unused or rejected ID only after a read of its archive, which hides whether the ID is used.

**Fix.** If such a lookup reports `archived`, `Finder.LookUpTransfer` asks the search of the firm's own validator, which reads the archive only for an entry that is there. Answers, returns and recalls all use that function.

**Rejected option.** Always searching would cost each answer a round trip that the tracker's cache saves.

**Still dependent.** A recall of an archived ID ends a page of `/v1/iso20022/recalls`, unless the request has `allow_missing_details=true`. Only the archived entry tells a true recall from a false one, and passing the cursor would lose a true one.
A validator of another firm refuses the search, so there the lookup waits as before.

**Test.** `TestArchiveOutageDelaysNoRequestAboutANewPayment`.
