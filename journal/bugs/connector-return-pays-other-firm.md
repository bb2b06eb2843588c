# A return paid a firm that had named its receiver

Found by a model tester. Scripts: `connector-return-pays-other-firm`, `connector-return-ignores-sender-account`.

**Symptom.** A return to firm 1 paid firm 2, whose payment had firm 1's BIC as `DbtrAgt`. Another debited an account that was not its stated `InstgAgt`.

**Cause.** Agents in the payer's own message outranked the routing table. Only the firm of a return's sender was checked.

**Fix.** An original from another firm than the routing table gives needs a UETR or position, and its instructing agent must be the receiver. The debtor's agent counts there only if the return names no explicit receiver. A stated ledger account must be the original's.

**Cost.** After a change of the routing table, a return by `TxId` needs the UETR or position.

**Test.** `TestReturnPaysNoFirmThatMerelyNamesItsReceiver`, `TestReturnPaysThePayerAtTheStatedPosition`.
