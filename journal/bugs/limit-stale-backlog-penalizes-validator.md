# Peers penalize an honest validator for 80 s after a partition

- **Found by** a model tester, on real processes. A design review found two more triggers: ten siblings with small batches, and a batcher in rounds of 50 ms.
- **Symptom.** Other validators had certified 95% of its backlog. Its builds dropped those, so 100 small batches left at once, and were repeated after each penalty.
- **Cause.** The sender's schedule and the receivers' limit of small batches were separate formulas.
- **Fix.** A sender charges its own batches to the receivers' limiters, and cuts only while half of each burst is left. Exceeding a firm's total, which no sender can check alone, drops the batch without a penalty.
  A build that drops a transaction makes the next sweep check the whole backlog. The transfers settle 3.5 s after the heal.
- **Not done:** merging lost batches into the queue. A repeated batch has the same hash, which spares its holders a second validation.
- **Tests.** `TestReceiverAdmitsEveryBatchOfHonestSenders`, `TestBatchAboveTheRateOfItsFirmIsDroppedWithoutAPenalty`. A penalty for an overrun is now reported, so it is logged, and every simulator run checks it under "no false blame".
- **Cost.** A small firm's batcher in rounds of 50 ms cuts less often late in its turn.
