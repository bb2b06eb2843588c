# Over 64 payments with one TxId hid each other

Found by a model's reading.

**Symptom.** Once 65 payments had one `TxId`, as with a sequence number in each message, a pacs.028 that also stated the `MsgId` or `EndToEndId` of exactly one got `CH21`, and such a return stayed `PDNG`.
No answer was final, and nothing was paid wrongly: beyond the limit the search returns an error, never a part of its candidates.

**Cause.** The reference index selected candidates by the most specific identifier alone, and a search reads at most 64.

**Fix.** The index keeps a hash of each of the four identifiers, and omits the payments that contradict a stated one.

**Cost.** 36 MB instead of 32 for a full index. An amount, date or agent still cannot tell over 64 payments apart.

**Test.** `TestOtherReferencesTellApartManyPaymentsWithOneTxID`.
