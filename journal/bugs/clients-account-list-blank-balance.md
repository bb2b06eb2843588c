# account list printed no balance for an unlisted currency

A model tester found it. `clients-account-list-blank-balance` shows it for XAU.

**Cause.** Major units need an exponent.

**Fix.** Such an amount is printed in minor units, with those words.

**Cost.** None.

**Tests.** `TestAccountListShowsAnUnlistedCurrency`.
