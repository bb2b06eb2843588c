# Four classes divide a sender's share

**Problem.** The queue divided by signing firm, and the rate, the uncertified bytes and the block by sender. Three bugs followed: [a late revocation](../bugs/limit-flood-delays-revocation.md),
[refusals](../bugs/limit-firm-refused-at-own-validator.md) and [delays](../bugs/limit-full-blocks-delay-host-firm.md) of a validator's own firm.

**Rule.** A sender's share is its firm's. Its queue, its uncertified bytes and its part of a block each distinguish operations from transfers, and the own firm from other firms.
The own firm's operations go first, and other firms' have up to a tenth of the rate: with one class for both, [one firm's operations](../bugs/share-foreign-operations-delay-revocation.md) were a flood without a limit. The own firm has 50 to 90% of the rest, so that its flood starves neither a fallback's clients nor forwards.

A receiver takes the class from the batch's content, so no message changed, and a faulty sender can only reorder its own share. A batch that mixes firms counts as other firms'.
So a sender cuts the two classes of transfers separately once it holds more of other firms' than its part of one block.

| Option, by reasoning and not measured | Why not |
| --- | --- |
| Charge a batch to the firm that signed it | A faulty sender could use that firm's share with its old transactions and one new one |
| Always limit other firms' uncertified bytes to the sender's part of a block | A small firm's validator would carry about 800 transfers/s as a fallback, on an idle ledger |
| Limit them only while blocks are full | A flood sends a whole block through one validator before that shows, which then drains at that firm's weight |
| Strict priority for the own firm | Its flood would stop the clients of a firm that uses this validator as a fallback |
| Always separate batches | Every batcher would send up to twice as many small ones |

**Open.** Two other firms share one class, so in full blocks a firm at a fallback can wait behind a third firm's flood there. Its own validators are not affected.
If faulty senders fill twice the limit of uncertified bytes, receivers refuse every batch of a sender above its share, its operations included.

**Size.** The aim was fewer lines. The classes and the sender's check of the receivers' limits added most of 350 to `dataplane` and `mempool`.
