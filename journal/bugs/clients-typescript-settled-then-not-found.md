# The TypeScript client saw the ledger shrink

A model tester found it. In `clients-typescript-settled-then-not-found`, a transfer was `settled`, and `not_found` after a failover.

**Cause.** Only two calls raised the minimum height.

**Fix.** Every response that shows a height raises it, also `not_found`.

**Cost.** None.

**Tests.** "a read after a lookup requires the height that it showed" in `typescript/test/client.test.ts`.
