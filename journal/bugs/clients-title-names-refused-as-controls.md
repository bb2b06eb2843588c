# Names in titles were taken for controls, and some counts for years

A model tester found it in the fix of `clients-title-total-still-ignored`. In `clients-title-names-refused-as-controls`, titles such as `SumUp Payments Ltd.` refused a valid file, and `Payroll number of payments 2048` was ignored.

**Cause.** Splitting joined words made labels of names, and broke `08Jan26`. Any number from 2000 to 2099 after a counted noun passed as a year.

**Fix.** File names, hexadecimal checksums, a year's lump sums and the number before a company's legal form are no controls. Prose may end in a period, or in a month and year. A number after a count's label is a count.
Totals after a currency or before their label, and due dates with a two-digit year, are checked too.

**Cost.** The exceptions are a list; [a later fix](title-names-and-blocks.md) covers other names.

**Test.** `TestNameOrYearInATitleIsNotTakenForAControl`.
