# The procedure after a fork lacks a step

Script: `consensus-chosen-fork-side-stays-halted`, by a model tester.

**How it showed.** The members kept the history of the side that had found the fork, and followed the manual. That side's validator kept its report, and the ledger stayed halted.

**Cause.** A running validator keeps the fork's proof, and the later round that the abandoned history proved. The manual did not say to restart it.

**Fix.** The procedure and the diagnosis now say so. The validator does not clear the report itself: it cannot tell an abandoned history from one whose validators are down, and only the members choose.

**Test.** None in the repository, because only the procedure changed. The script follows it.
