# Code review

A line-by-line reading against the protocol, by a model that wrote none of the code. It covered consensus, the
beacon, the node's driver, the ledger's write path, the store, the transport's handshake and sessions, catch-up,
key generation, launch and governance files, `bls`, `sortition`, `protocol`, and the receiving side of the
data plane. It did not cover the API, the client, the commands, key files or the lab.

It found no way to fork, sign twice, execute differently, create or lose money, lose a confirmed block, or
reuse a transport nonce. That is the result of reading, not a proof.

## Fixed

Each test failed before its fix.

| Defect | Fix | Test |
| --- | --- | --- |
| A revoked key could be registered again after 256 more revocations, and a replaced validator key once it left the snapshots. | A retired key is a row in the ID index, forever. | `TestRevokedKeyIsNeverRegisteredAgain`, `TestReplacedValidatorKeyIsNeverRegisteredAgain` |
| The top bit of a transport key, which X25519 ignores, gave a registered key a second encoding. | It must be 0. | `TestSecondEncodingOfATransportKeyIsRefused` |
| An operation rejected before its first action cost 4 work units, but could decode 4,096 actions, 250 times a block. | Its payload is charged by length. | `TestDecodingOfARejectedOperationCountsAsWork` |
| Each `open_accounts` action copied all the firm's ranges: one operation allocated 497 MB on every validator. | One copy for each operation. | `TestOpeningAccountsCopiesTheRangesOnceForEachOperation` |
| A firm could direct every validator's handshakes to a multicast, broadcast or link-local address, also through a host name. | Registered and resolved addresses must be unicast and not link-local. | `TestAddressMustNameOneRoutableHost`, `TestHostNameCannotResolveToARefusedAddress` |
| Genesis accepted addresses and firm names that governance refuses. | The same rules apply to both. | `TestGenesisHasTheAddressAndNameRulesOfGovernance` |
| Batches that were pending at a crash kept their disk space. | Start-up releases those that no block or vote refers to. | `TestBatchPendingAtACrashReleasesItsSpace` |
| A stolen payment key could exhaust the firm's quota, and the API and the pool then refused its revocation. | A small operation is admitted outside the quota. | `TestOperationIsAdmittedWhilePaymentsExhaustTheFirmsQuota`, `TestRevocationIsAcceptedWhilePaymentsExhaustTheFirmsQuota` |

`TestRevocationIsCertifiedInTheNextBlock` adds the missing check that a revocation takes one round.
`TestRetiredKeyIsVisibleBeforeItsBlockIsCommitted` and `TestBatchOfADamagedBlockIsNotReleased` guard the new code.

Retired keys could also have stayed in the registry. That is simpler, but one firm can retire about 200 keys in
each block, and the registry is in memory and in every checkpoint.

## Open

Only the first has a test. The others come from reading.

- **Copied keys.** A firm can register a public key that it saw in a proposal or a pending operation, and that
  change then fails. The operation is signed, and removing the firm ends it
  (`TestCopiedKeyFailsAnAdmissionUntilItsCopierIsRemoved`). A full fix needs a proof of possession, bound to the
  firm, for every key, and an X25519 key cannot sign one.
- **Limits that ignore stake.** The work limit is for each firm, and the message limit for each peer, in front of
  one shared consensus queue. Many small firms together can slow blocks or displace votes.
- **Large proposals.** A faulty proposer's block of 32 MiB holds about 745,000 minimal transfers. Each validated
  proposal's execution stays in memory until its height is applied.
- **Traffic to third parties.** A firm can still register any unicast or loopback address, which then receives
  handshakes. A member that can forge its source address can also redirect its own sessions.
- **Rate limit.** The API's limit for a firm applies before it reads the request, so a thief who also has an
  access key can delay a revocation.
- **Orphaned batches.** A batch that was pending both at the last checkpoint and at a crash keeps its space.
