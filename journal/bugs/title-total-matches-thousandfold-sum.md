# A title's total matched a thousand times its value

- **Found by** a model tester, as a regression of fe2bef9, which was never released.
- **Symptom.** Below `Total: KWD 125.000`, rows with fils in `amount_major` paid 125,000 KWD with exit status 0.
- **Cause.** To accept `Total: 3,600`, `matchSum` compared the number again without its separators, whatever the unit, the currency and `--decimal-separator`.
- **Fix.** That reading applies only in major units, without the flag, and to a currency with under three decimals.
- **A regression.** The first fix also dropped that reading where a number is tested for exceeding the sum, and a model tester got cut KWD files paid. There the higher reading is the safe one, so that part was undone.
  A whole file below `Supplier payments KWD 125.000` therefore needs `--decimal-separator`, which its test case now passes.
- **Tests.** `TestTitleTotalDoesNotMatchAThousandfoldSum` and `TestUnlabelledTitleSumShowsALostRowWithThreeDecimals`.

## Still open

The same tester found two more faults of the title rules. No fix was tried, because each earlier change of those rules had caused a regression, and no further review was possible.

| Name | Titles | Test |
| --- | --- | --- |
| `title-number-refuses-whole-file` | A balance, an account or a sum for the year beside a noun such as `payments` is taken for a possible control. Most are regressions of fe2bef9, which stays because without it more cut files are paid | `TestWholeFileIsReadBelowATitleWithOtherNumbers` |
| `title-count-read-as-name` | A sum after `Q4`, `week 52` or a month in capitals is not compared. Nor is one of several currencies' sums without a label, unless it exceeds all of them | `TestTitleCountWithTheFormOfANameShowsALostRow` |
