# A restart at a change of validators loses the seed

Scripts: `core-seed-lost-at-boundary` and `upgrade-seed-lost-at-validator-removal`, by model testers.

**How it showed.** Every process was killed after the last block of an epoch whose successor had other validators. With all stake back, no block followed.

**Cause.** The next seed was only in memory until a block had it. Only the previous epoch's validators released or collected shares, and the others had dropped those that left.

**Fix.** Each validator writes the seed to the file `seed` once it knows it, half an epoch before it is needed, and verifies it when it loads it. After the last block, the new epoch's
validators also release their firms' shares, to collectors of both snapshots. Either is enough: the file covers a firm that leaves with its shares, and the shares cover validators that
catch up only at the boundary.

Keeping the removed validators as peers for one more block was not built. It helps only if no remaining validator has the file or the shares, and it lets a removed firm read on during a halt.

**Cost.** One small synced write an epoch. The file is optional, so the storage version stays.

**Tests.** `TestLedgerResumesAfterRestartAtChangeOfValidators`, `TestRestartKeepsTheSeedAndTheNameOfALostBeaconKey`.
