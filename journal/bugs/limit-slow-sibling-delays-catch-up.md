# A restarted validator fetches only from its slow sibling

- **Found by** a model tester, on real processes.
- **Symptom.** The sibling sent at 1.2 times the ledger's rate, and the lag stayed level for 25 s or more.
- **Causes.** A sibling was left out only if one block had waited 1 s, at any interval. It was also kept while any batch came from another firm, and the newest blocks' batches always do.
- **Fix.** Waits beyond half of each block's round add up. A sibling that is well ahead is judged whatever else is downloaded. In simulation, catch-up takes 2 to 4 s instead of 19 to 30.
- **A failed attempt.** Judging every sibling that has the block made a lagging firm behind one busy link fetch 1.27 copies.
- **Test.** `TestSiblingThatBarelyCarriesTheLedgerIsLeftOutAtAnyInterval`.
- **Cost.** A sibling that serves under twice the ledger's rate no longer spares the firm's link.
