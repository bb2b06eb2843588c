# Returns, groups and funding as kinds of transfer

## The problem

One payment could be returned twice, one leg of an exchange could settle alone, and each deposit needed a proposal, of which
two at once conflict on the sequence number. The new rules had to leave version 1 history and released clients alone, read no old
entry during execution, and cost plain transfers under 3%.

## Transfers, not operations

| Option | Result |
| --- | --- |
| New operation kinds | Not built. Old validators would already call them malformed. But an operation has one ID and position, no receipt, no prefetch, and a work limit of about 16 a block for a small firm. |
| A `kind` on the transfer, in a second transaction format | Chosen. IDs, receipts, feeds, the client's retries and the data plane work unchanged. |

A block of version 1 skips such a transaction, like one with an unknown key. Making its batch invalid instead would let the validity
of a batch depend on the height at which it is listed, and batches are validated before that is known.

## Groups: one envelope, with approvals inside

With a list of equal signatures, every layer that checks one signature for each transaction would change, and firms would have to
agree on keys and on the sender before anyone signs. Instead the sender's ordinary signature covers the other firms' approvals, and
the ledger verifies those when a batch arrives, off the round's path. An invalid approval costs the group its position and leaves
the batch valid. The data plane changed in one function.

Anyone can write another firm's ID into a leg, so a submission would have shown whether that ID is used. The API reports a conflict
on another firm's leg only if the group is authorized.

## Returns: a header and a Merkle path

| Option | Result |
| --- | --- |
| Look the original up by its ID | Not built. Its amount and accounts are in the log, which may be archived. |
| Carry the path, and store each entries root | Not built. It saves about 450 bytes for each return, but indexes of the first release lack the roots. |
| Carry the header and the path, and compare the block hash | Chosen. Block hashes are local already. |

Two faults were avoided in the design. A validator that executes a block while its parent is uncommitted did not know that parent's
hash, so it could have disagreed with one that executes later; `Execution.SetBlockHash` supplies it. And a header that is decoded with the
transaction would make a batch valid for one release and invalid for another, so it stays opaque until execution.

Returned totals and an agent's daily sums are balances of impossible accounts. In the registry, the first would grow without bound,
and the second would change the registry in every block with a deposit. As balances they needed no new storage code.

## The agent's key is a payment key

A key of its own kind could be revoked only by a proposal, which takes hours. The appointed key is one of the firm's payment keys, so
the firm revokes it within a round, and proof of possession comes with `add_proven_key`.

## Cost to plain transfers

`BenchmarkRound` (8,000 transfers a block, 25 blocks, one core, files in memory) and `ParseBatch` on 400 transactions of 500 bytes, before
and after the commit "Add returns, atomic groups, agent funding and back-office reads". There were 60 pairs in alternating order, on a machine with a load
average of about 110 on 32 cores, so single runs vary by a factor of two or more. The state hashes are equal.

| Median | Before | After | Median of the pairs' ratios |
| --- | --- | --- | --- |
| The ledger's CPU time for each transfer | 3.73 µs | 3.78 µs | 1.009 |
| Adding a block's batches | 15.75 ms | 15.86 ms | 1.013 |
| Executing it | 7.21 ms | 7.53 ms | 1.075 |
| Committing it | 3.80 ms | 3.73 ms | 1.004 |
| Parsing one transaction | 0.63 µs | 0.65 µs | 1.036 |

An earlier series of 12 pairs gave 1.037 for the CPU time, 0.999 for execution and 1.109 for parsing. A decoded transfer grew from 72 to
88 bytes. `wan-64.json` and `capacity-4.json` were not compared, because the machine was saturated.

## Lists and the report

Rejections and proposals are postings under impossible accounts. An index of the first release has none, and a rebuild would replay all
history, so blocks of version 1 are scanned instead, 65,536 rows for each page.

The report sums the feed on request: 0.47 s for 200,000 movements through the operator's listener, in one run on the same machine. Daily
totals kept by execution would answer at once, but only for one cut-off, and every transfer would pay for them.
