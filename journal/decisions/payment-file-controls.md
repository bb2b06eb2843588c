# Controls in a payment file's titles

**Problem.** Twelve files with 1,174 lines guessed whether a number in a title was a count, a sum, a year or a name. Each reported title added a rule, and it
still failed both ways: `Acme 5 payments` confirmed nothing, and `YTD payments,USD,43200.00` refused a whole file. No user could predict either.

| Option | Result |
| --- | --- |
| More rules | The six `clients-title-*` and `title-*` entries are that attempt. `Studio 54 payments` and `Acme 5 payments` differ only in what their author meant |
| Require a control for every file | Stops every cut file, but also every script that pays a file today |
| No controls in titles | The smallest, but `Total: 1400.00` above rows of 1314.50 would be paid |
| **A label at the start of a cell, and a number at its end** | Chosen. One file of about 130 lines; the grammar fits two table rows of the manual |

Any other title is text. So that nobody mistakes text for a control, every run prints the file's count and totals, and whether a control confirms them.
A title's control now also confirms a file that is shorter than an earlier run's, which only a flag or a Total row did.

**Cost.** Forms that were guessed rightly, such as `Total for January: 1314.50`, `Summe;1314,50` or a value below its label, are no longer compared.

**Dates.** Only a labelled, readable, future payment date still refuses a file, because a payment that is made early cannot be undone. Other dates in titles are text.
Ignoring a labelled value without a reading was [a mistake](../bugs/sender-title-date-paid-early.md), for [controls](../bugs/sender-title-control-ignored.md) too.

**The same kind of fault** was in the search for the header: `From,2027-01-01,To,2027-01-31` was taken for it, and any title with two accounts for a misplaced row.
A header now names all four required columns, and a misplaced row has its accounts in the header's columns.

**Wrong guess.** A comma seemed a safe end of a cell, but it made `Total 1,000 employees` a total of 1. A comma inside a number that a word follows ends no cell.
