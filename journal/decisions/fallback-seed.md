# An unpredictable fallback seed

In version 2 a fallback seed followed from the previous seed alone, so that no proposer could affect it. A firm with 5% of stake could therefore compute
the seed of epoch `e + 2`, try 8,000 VRF keys, register the best in epoch `e`, and hold 62 committee seats in a chosen round. The threshold is 55.

| Option, by reasoning | Result |
| --- | --- |
| Refuse key changes under a fallback seed | A leaked key could not be replaced for hours, and governance can also add validators |
| Draw with the keys from before the abandonment | Verifiers and receipts would need an older snapshot for every such epoch |
| **Hash the seed accumulator too** | Chosen for version 3. It has the VRF outputs of 900 proposers, revealed after the epoch's keys are fixed |

The accumulator is public as it grows, so the last proposers of the first half can choose among a few seeds. That is a few bits, against an unlimited
search. `TestKeySearchGainsNoSeatsUnderAFallbackSeedFromVersion3` runs the same search under both versions.
