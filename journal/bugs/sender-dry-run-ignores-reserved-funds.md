# A dry run counted reserved funds as available

**Found by** a model tester. A dry run passed, and the real run paid only a part of the file.

**Cause.** `findUnpayableRow` added the balance and the credit limit. **Fix.** It subtracts the reserved amount. **Cost.** None. **Test.** `TestDryRunDoesNotCountReservedFunds`.
