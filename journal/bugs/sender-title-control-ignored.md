# A labelled total or count in a title was ignored

**Found by** a model tester. A cut file was paid below `Total: 1314.50,2 payments`. Release 0.4 refused it.

**Cause.** The rule for `Total 1,000 employees` took any comma between digits for a thousands separator. More generally, every value outside the grammar was text, such as `Count: 2 rows`.

**Fix.** Only a group of three digits continues a number. A labelled number in another form must equal the count or a total, and confirms nothing. An integer after only a space and before a word stays text, as in `Total 2027 bonus payments`.

**Comparison** with 0.4 and 0.5 on 755 strings of their tests and the testers' scripts, above five tables: no file that 0.5 refused is paid, and none that both paid is refused.
What only 0.4 refuses has no number after a listed label, or is one of those integers.

**Failed attempt.** Taking the first number of any later cell refused `1314.50,Total,December 2026`. A later cell that starts with a word is no value.

**Cost.** `Total,"1,000 employees"` is refused above any other number of rows, as in 0.4.

**Tests.** `TestLabeledTitleIsAControl`, `TestControlInAnotherFormRefusesACutFile`.
