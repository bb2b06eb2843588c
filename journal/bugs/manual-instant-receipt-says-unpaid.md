# A settled instant payment's receipt said that no money moved

**Found by** a model tester, with `sender-partial-post-shown-in-full`. Once a payee answered instant payments, its payer's receipts verified with status 4. `transfer get` showed a partial post with only the reserved amount, and with `--json` no ending.

**Cause.** Both commands showed the ID's own entry, and not its ending.

**Fix.** `transfer receipt` proves the ending if that has settled, unless `--ending=false` asks for the entry. `transfer get` has the ending's amount, and `ending` in JSON.

**Cost.** One or two more reads for a receipt. **Test.** `TestSettledReservationIsShownAndProvedByItsEnding`.
