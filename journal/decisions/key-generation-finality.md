# When a generated beacon key is final

## Problem

A result was final once more than two thirds of stake had confirmed it. Half of that stake may be faulty, and the threshold is
half of all shares. With stakes 25, 20, 18, 15, 12, 9 and 1, the first firm dealt invalid shares to 32% of stake and
delivered its deal late. The result was final with 2 usable honest shares against a threshold of 3.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| A review that omits a deal counts as a complaint | The relay withholds honest deals, and collects the opened shares. A sixth of stake for each honest dealer is enough, and each victim then misses only a quarter of the honest deals. |
| The holders reconstruct the victims' shares | The honest holders have just over a third of stake, below the threshold. |
| Publicly verifiable encryption of shares | Solves it outright, but needs a primitive that no library in use has. |
| Require about five sixths of stake, always | Safe, but a sixth that is absent blocks the launch. Four equal firms would need all four. |
| The same, with absent firms and proven cheaters counted toward the faulty third (chosen) | See below. |

Before a deadline, a faulty firm that is silent and an honest one that waits for a withheld deal look the same. So no rule is both
safe against any relay and live with a third absent. The chosen rule keeps the documented assumption, that absent and cheating
firms together hold under a third. A firm with no review and no included deal is absent. One that has dealt is waited for, until
the user declares it absent with `--absent`.

Confirmations no longer fix a result that is not usable and has an unrefuted complaint. Otherwise the victims' late complaints
could not exclude the cheater, and the ceremony would have to start again.
