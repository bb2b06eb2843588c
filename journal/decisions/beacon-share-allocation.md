# Allocating beacon shares to firms

## Problem

Firms with a third of stake or less must never reach the beacon threshold, and firms with more than two thirds
always must. Every share costs a signature and a term of the interpolation in each epoch, and a commitment in
each snapshot, so there should be few. A stake change that breaks a bound needs a new key generation by all
firms, so there should be slack.

## Threshold

Let `m(k)` be the least stake of a set of firms with at least `k` of `N` shares (a knapsack). The bounds are
`m(t) > 1/3` and `m(N - t + 1) >= 1/3`. With an odd `N` and `t = (N + 1) / 2` they are one condition, so a
majority maximizes the smaller slack. The usual two-thirds threshold would leave no slack for liveness.

## Share count

Shares are apportioned with the Sainte-Laguë rule. For 60 firms with stake proportional to `rank^-0.81`
(top five 38%):

| shares | 21 | 41 | 51 | 61 | 81 | 101 | 121 | 141 | 191 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| least stake with a majority | 25.3% | 31.8% | 33.7% | 36.1% | 39.7% | 41.5% | 44.7% | 46.0% | 46.5% |

The minimum that is valid, about 51 shares, has no slack. The first target was 46%. It needed 141 shares here,
173 at exponent 0.5 and 201 at exponent 1.2, and the curve is flat beyond it.

## Choice

The smallest odd count, at least the number of firms, that reaches 42%. That is 105 shares at exponent 0.85
(top five 40%), and a test shows that any one firm's stake can then halve or double under the same key. The
search took under 1 ms at 60 firms.

## Limit

A snapshot holds at most 512 shares. With 1,024 firms and exponents 0 to 0.81 the best value was 24% to 30%,
so no valid key exists under this rule, and the key generation fails with the bound's error. With 200 firms it
was at least 44%.
