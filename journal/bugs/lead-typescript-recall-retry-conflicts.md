# TypeScript's retry of a delivered recall got `id_conflict`

**Found by** a model tester. A second process repeated `createMessage` with the same ID and content. A caller that then takes a new ID delivers the recall twice.

**Cause.** Each call encrypts to other bytes. **Fix.** `createMessage` looks its ID up, waits while that is pending, and returns the recorded ciphertext if the plaintext is equal.

**Limit.** An attempt that is in flight only at another validator still gives `id_conflict` once; the next call gets the first outcome. **Cost.** One read. **Test.** `typescript/test/live/recalls.test.ts`.
