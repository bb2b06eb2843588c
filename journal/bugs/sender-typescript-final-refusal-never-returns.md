# A TypeScript submission never returned after a final refusal

**Found by** a model tester. After one failed attempt, a transaction with an `unauthorized_account` transfer was repeated until the signal aborted, which hid its settled transfer.

**Cause.** The client knew only two of the codes that are final for given bytes. **Fix.** It has the Go client's list, also for a problem response. An archived ID makes the outcome unknown.

**Cost.** None. **Tests.** `typescript/test/client.test.ts`.
