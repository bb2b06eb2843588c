# Protocol versions

## The problem

At d6fd23a the header's first byte was one global constant, so no rule could change once a network ran, and sixty firms
cannot stop together for each change. Stored history must keep its bytes, and clients of d6fd23a must keep paying.

## When a version starts

| Option | Result |
| --- | --- |
| The next block | The overlap proposes height h+2 before h+1 is applied, so consensus would not know a round's rules |
| The next epoch | The same, when the proposal settles in an epoch's last block |
| **Two epochs later** | An epoch's version is fixed together with its snapshot, so everything that can load one can load the other. Operators get one to two hours of notice |

Block limits use the same delay, for the same reason.

## The first activation

A new action type is `malformed_operation` under version 1. Giving it an effect would change the result of any such
operation already in a history. So an activation is a proposal with no action, which version 1 settles, and a reserved
description. Later versions use the same form, so there is one mechanism.

The risk is a d6fd23a history that contains the description by chance: the new release would replay it as an activation
and reject the stored blocks two epochs later, while a validator that starts from its index checkpoint would not.

| Option | Result |
| --- | --- |
| A plain sentence | A person could have typed it |
| Let a certified header of version 1 cancel the activation | Execution would take its version from the header. A d6fd23a checkpoint inside the two epochs would still lack the pending activation |
| **A sentence with its own digest under the genesis hash** | It cannot occur by chance. The commands of d6fd23a refuse a proposal with no action, and the new ones refuse an activation against a d6fd23a validator |

What remains is two thirds of stake signing that exact text with their own program while they run d6fd23a. A replay of
that history stops with an error. The stored test network contains the plain sentence.

The description names a release, because a validator that lacks the version cannot know which release has it.

## Where a new network's version is

The first plan was a field of the public genesis, covered by its hash. Every existing client derives that hash, and the Go
client's `GetGenesis` checks it, so none could have used a new network. The field is in the members' state, behind
`state_hash`. The cost is that a verifier accepts any supported version at height 1. It already has to accept an activation on
the certificate's word, because proposals are not public.

For the same reason a header has no "next version" field: version 1 headers could not have it, and it would be
vouched for by the same signatures.

`protocol.Version` is a struct whose zero value is version 1. JSON without the field, a registry in the first format and
`Header{}` then all mean version 1, and receipts of version 1 blocks keep their exact fields, which d6fd23a's strict parser
needs. A plain integer would have had two values for version 1.

## Readiness

| Option | Result |
| --- | --- |
| On the ledger, as in Sui and NEAR | Version 1 has no place for it, so the first activation would need something else anyway |
| A periodic message | Steady traffic between all pairs, and stale for one period after a rollback |
| **In the transport handshake** | No packet of its own, and every restart renews it |

The commands need 80% of stake. Two thirds is the bound for progress, but such a ledger halts at the next restart of any
validator. 80% is where the alert on reachable stake fires.

## A validator that was left behind

It exits instead of staying up to answer with errors. A process that is gone cannot vote or serve a stale head through a
route that somebody forgot. Under systemd it restarts every 2 s, and so rejoins as soon as the program is replaced.

The hard case is one that was stopped before the proposal and returns after the activation: with a new message format it
understands no consensus message. Catch-up polls peers' heights by itself, which brings it to the boundary. That is why the
transport and the catch-up requests must stay readable by the previous release.

Found on the way: an index checkpoint that fails to decode counted as damage. A rollback to a release without the active
version would have deleted the index before it failed. It now fails first.

## Measurements

docs/upgrades.md has the rolling upgrade's figures. The other run, with seed 7, had a longest interval of 2.24 s and a p99 of 2.38 s.
Replacing a validator took about 4 s on average, until it voted again.
