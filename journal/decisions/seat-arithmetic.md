# Seat arithmetic

## Problem

A seat count is the inverse CDF of a Poisson distribution, and every validator and outside verifier must get the same
number. go-algorand's floating-point version returned 1,000,000 seats for outputs near the maximum, because its summed CDF
never reached the sample. The arithmetic has to terminate, fit a few lines of a specification, and be cheap: a verifier
runs it about 56 times for each block.

## Options

| Option | Assessment |
| --- | --- |
| Fixed-point `e^-mean`, then sum the probabilities | Not built. At a mean of 500, `e^-mean` is about 2^-721, so it needs a wide format or range reduction to specify. The rounded CDF still ends below 1 and needs a cap. |
| 128-bit mantissa with an exponent | Not built. It would be faster at large means, but every rounding step would become part of the protocol. |
| Sum the terms `mean^k / k!` and compare with `sample * sum` | Chosen. The sum is the exponential, so there is no second algorithm, and the CDF ends at exactly 1. |

The first term is 2^128, so that rounding is far below one step of the 64-bit sample.

## Results

`math/big`, one core, one run of `BenchmarkCountSeats`:

| Mean | 0.05 | 1 | 10 | 100 | 500 |
| --- | --- | --- | --- | --- | --- |
| µs | 2.0 | 4.9 | 8.9 | 38 | 233 |

A validator among 2,000 has a mean near 0.05, and its VRF proof costs about 125 µs, so fixed-width limbs would gain under 2%.
A mean of 500 needs one validator with all stake.

The counts equal those of a 2,048-bit floating-point reference at the minimum sample, the maximum sample and both sides of
every CDF boundary, for 28 combinations of stake and expected seats. Over 15,000 rounds, five firms with 40% of stake won
5,962 (mean 6,000). A 30% stake won 4,482 rounds as one validator, and 4,399 split over 30 (mean 4,500, deviation 56).
