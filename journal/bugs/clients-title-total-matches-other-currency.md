# A title's total matched any sum, or the count

A model tester found it. In `clients-title-total-matches-other-currency`, "Total EUR: 500.00" passed for a file that had only 500.00 USD.

**Cause.** The title's label and currency were discarded.

**Fix.** Each number has its kind and currency, and a sum goes through `compareTotal`, like `--control-total`.

**Cost.** A bare "Total: 2" no longer passes as a count.

**Tests.** `TestTitleTotalIsThatOfItsCurrency`.
