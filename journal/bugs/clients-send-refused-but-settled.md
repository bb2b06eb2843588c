# Send reported settled transfers as refused

A model tester found it. In `clients-send-refused-but-settled`, packets were dropped while about 490 requests were open. Each call returned "no validator accepted the transaction", and nearly all had settled.

**Cause.** A probe whose dial timed out cancelled the open requests with its own error, and a dial error counts as proof that nothing was sent.

**Fix.** The error of any request that the client cancels is an `interruptedError`, which is never a refusal, whatever it wraps.

**Cost.** None.

**Tests.** `TestDialErrorOfAProbeDoesNotRefuseOpenRequests`. The seeded model `TestNoTransferThatWasReportedAsUnpaidSettles` fails on 6024621 with 15 of its 40 seeds.
