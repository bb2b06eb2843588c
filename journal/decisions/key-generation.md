# Dealerless beacon key generation over files

## Problem

Sixty firms need one threshold key with 105 stake-weighted shares, from files exchanged over days. Some are
absent or cheat, any command can be interrupted, and whoever relays the files is not trusted.

## Options

Figures are for the largest firm (16 shares, threshold 53), on one core of a machine with a load average of
150 to 200, so only the ratios count. The last two rows are three alternating runs of
`BenchmarkLargestOfSixtyFirms`. The first is 16 times the cost measured for one share, in the faster of two runs,
and omits decoding and signature checks.

| option | deal | review | bytes that this firm publishes |
| --- | --- | --- | --- |
| kyber's `share/dkg`, one virtual node for each share | 1.5 s | 7.9 s | 321,000 |
| one deal for each firm, on kyber's `share` and its curve backend | 26, 37, 30 ms | 4.8, 4.3, 4.3 s | 11,500 |
| the same, with every curve operation on blst (chosen) | 28, 32, 34 ms | 1.7, 1.5, 1.7 s | 11,500 |

Cost did not rule out `share/dkg`; its interface did. It is a state machine for each participant, whose state
lives in memory between steps, and it has no weights. Here the result must be a function of the files alone,
so that `status` needs no key and an absent firm can catch up.

kyber's curve backend multiplies by `big.Int` and is not constant-time, and using it meant decoding each
commitment twice. kyber now supplies only the polynomial and its scalars. The second option is in the commit
"Add member lists, dealerless key generation and governance files".

blst's scalars later replaced kyber's too, which removed the archived `kilic/bls12-381` and the last secret arithmetic on
`big.Int`. A test pins the hash of a deal, because a firm that repeated a step with other bytes would equivocate.

## Decisions, and the attack behind each

- **No stored ceremony state.** The polynomial and the encryption randomness derive by HKDF from the firm's
  transport key and the ceremony hash. A state file that was lost or restored would make an honest firm sign a
  second deal.
- **Shares are encrypted to a registered transport key.** A fresh key for each ceremony needs one more
  exchange, and a firm that misses it can never get its shares. The cost is that leaked validator keys must be
  rotated before the beacon key is replaced.
- **An answer opens the ciphertext, not only the share.** In the textbook protocol a dealer can send a bad
  share and then publish the right one, so nobody knows who lied. Noise `N` is deterministic given its
  ephemeral key, so anyone can encrypt again and compare.
- **A missing review is not a complaint.** Otherwise the relay could withhold honest deals, and collect the
  shares that their dealers reveal in answer. A deal needs reviews from more than two thirds of stake instead.
- **Each deal proves knowledge of its secret.** With the previous rule, honest reviewers may hold fewer shares
  than the threshold. A last dealer could then cancel the other commitments and still give them valid shares.
- **Confirmations make the result final.** Without them, a cheater could publish a second deal afterwards, and
  a firm that finalizes late would compute another key.

## What the real-process test found

With the new key installed before its shares reached the validators, the ledger stopped at the epoch's end, as
designed. It stayed stopped after the files arrived, because each validator read its key directory once for
each epoch. Validators now look for missing shares at each resend.
