# An open console missed proposals before protocol version 2

A model tester found it in the fix of console-answers.md, with `console-misses-proposal-before-version-2`. After a firm's operation, the Firms table never showed a later suspension.

**Cause.** Without postings, a page of `/v1/governance/history` can be empty and have more. The console ignored `has_more`, and read the same page at each poll.

**Fix.** Such a page also makes it read the registry, whose height moves the next poll on. **Cost:** a few more reads of the registry before version 2. **Test:** "shows a suspension at the next poll" in `answers.test.ts`.
