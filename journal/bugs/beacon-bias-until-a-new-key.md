# Proposers can bias the seed until a new beacon key is in use

A stated limit. After a key is abandoned or leaked, a proposer knows the seed that its block would give, and can withhold the block.

**A new key ends it.** `TestLedgerResumesAfterAllSharesOfAnApprovedBeaconKeyAreLost` replaces the key in epoch `e`. The seed of epoch `e + 3` is a signature under the new key, and under no earlier one.

**No fix exists meanwhile,** by reasoning. Without a secret that no third of stake holds, the last contributor to a seed sees the result first, and the ledger must go on if it is absent.

| Option | Why not |
| --- | --- |
| Leave the proposers' outputs out | Version 2 did. The seed is then known before keys are fixed, and a key search gains far more (../decisions/fallback-seed.md) |
| Commit and reveal among firms | The last firm withholds. Sharing the commitments to prevent that is a key generation, which is the replacement itself |
| Sign with all validators' vote keys | The aggregate depends on the signers, so the aggregator chooses. Requiring all lets one validator halt the ledger |
| A verifiable delay function | A new primitive, whose safety rests on a guess about hardware |
| Halt until the new key | Governance needs blocks to install it |

The bias gains seats, and cannot fork the ledger, because a certificate needs two thirds of all stake.
