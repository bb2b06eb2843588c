# Two TypeScript calls never left a paused validator

A model tester found it. In `clients-typescript-failover-livelock`, two concurrent calls with two URLs retried only the first.

**Cause.** Each failure advanced one shared index.

**Fix.** Each call has its own index. The shared one only selects where the next call starts.

**Cost.** None.

**Tests.** "concurrent calls each fail over to the next validator" in `typescript/test/client.test.ts`.
