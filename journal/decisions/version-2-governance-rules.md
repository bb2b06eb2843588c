# The version 2 rules for keys, work, certificates and the beacon

## Registering another firm's key

A firm that saw a pending `add_key` could register the key first. The rotation then failed, with its revocation.

| Option | Result |
| --- | --- |
| Keys unique only within a firm | Enough for payment and administration keys. Access and transport keys identify a connection, so they must stay unique. |
| Commit to a hash, then reveal | Two blocks for each change, and it fails for a key that is known earlier. |
| Each new key signs its owner (chosen) | A key in an HSM needs one more step. |

X25519 cannot sign. The transport key is now derived from a throwaway Ed25519 key, which signs. Governance actions keep the BLS proof
alone: only the two actions that one firm can send were a way to take a key.

The rotation proof names the validator by its registered signing key, not by its ID. `keys validator` works offline, and finds that key
in the key directory. An ID would be a second number to type, and the fault was a mistyped number.

## The work limit

Forty firms with 0.5% of stake each, 2,000 validators, valid rotations, one core of a shared machine, three runs:

| Limit of a firm | Execution of the block |
| --- | --- |
| 1,000 units | 3.24, 2.80, 2.80 s |
| 64 units, plus its stake's share of 1,000 | 0.19, 0.15, 0.17 s |

A limit with no floor would stop a small firm from rotating a validator, which takes 60 units. A token bucket over several blocks would
lower the floor further, but adds stored state. With over 60 firms, the approvals of one proposal exceed the floor, so they are charged
and not refused. That let each firm replay an approved proposal that fails at its last action, so a proposal now runs once in a block.

## The committee's period

The verifier's rule is one comparison. The core needed more: a validator replaced a block's committee quorum each time that it prepared
the block. If faulty stake then revealed the commit quorum of an earlier period, nobody held a committee that was early enough.
It now keeps the first.

## Currencies and closing

The ISO 4217 list changes every year, so the commands check it and the ledger does not. A closed account keeps its range, because
statements and feeds take the currency from it. Closing reads each balance, so it costs one unit for each account.

## A lost beacon key

| Option | Result |
| --- | --- |
| A fallback after a timeout | Faulty stake that learns the seed first chooses between the two in every epoch. |
| The aggregate signature of a stake quorum as the seed | Each subset of signers gives another seed. |
| A new key activates only after it has signed | Does not help once an active key is lost. |
| Encrypted shares in the ledger | One more backup, under validator keys that rotate. A key that never had shares still halts the ledger. |
| An emergency key that firms sign outside the ledger | A new header field and a ceremony before any block, and the same residual choice as below. |
| Operators abandon the key, and the seed is a hash of the previous one (chosen) | No new message or field: the certificate shows that a stake quorum chose it. |

The fallback omits the accumulator, because its last proposers could otherwise choose among seeds. The price is that fallback seeds are
known in advance, so sortition keys can be ground for the epochs until a new key signs.

One choice remains, and no recovery without the shares can remove it. If the honest shares are below the threshold but honest and
faulty shares together reach it, the faulty firms can release the beacon's seed or let the ledger halt until operators act.

The core had relied on an epoch having one valid seed, and never compared a proposal's seed with its own. It now does.
