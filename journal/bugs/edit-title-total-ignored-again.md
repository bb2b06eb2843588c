# The fix of title controls ignored three documented forms

**Found by** a model tester. A cut file was paid below `Total 1,314.50USD` or `Total: USD,1314.50`, which 0.5 refused.

**Cause.** The new pattern for values in any form selected the titles, and was narrower than the grammar. The comparison with 0.5 had used only strings of earlier tests, which lacked these forms.

**Fix.** That pattern takes any punctuation and currency marks before the number. A count after a space is compared too.

**Comparison** with 0.5 on 14,250 titles, most of them generated, above five tables: no file that it refused is paid.

**Cost.** `Number of payments 2027: 1` is refused, and so is a count that is an amount. **Tests.** `TestEveryCombinationOfTheGrammarIsAControl`, `TestControlInAnotherFormRefusesACutFile`.
