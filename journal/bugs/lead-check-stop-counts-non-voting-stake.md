# `check-stop` counted stake that did not vote

**Symptom.** Another firm's validator with 19% of stake had a hung disk, and still answered its peers. `check-stop` called the stop of 16% safe, and the ledger halted. A model tester found it.

**Cause.** For other firms, the check knew only reachability.

**Fix.** Besides the reachable minimum, the remaining validators that proposed or signed one of the last 32 blocks must hold over two thirds of stake.
The minimum itself cannot come from certificates, because each has only the first two thirds, and a distant validator may be in none.

**Cost.** The check refuses a stop after which the quorum would need validators that are too distant for any recent certificate. A validator that stopped voting within those 32 blocks still counts.

**Test.** `TestStopDecision`.
