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

## Fixed later

Each test fails with its fix removed.

| Defect | Fix | Test |
| --- | --- | --- |
| The `go_` and `process_` metrics showed the building of a block before its proposal. | They are served 15 to 30 s late, and a build of over 10 s is given up. | `TestBuildingBlockChangesNoMetricLogMessageOrDiagnosis`, `TestServedResourceSampleIsOlderThanAnyBuildAndIsRenewed` |
| Many small validators could fill the one consensus queue. | A bounded queue for each sender, served by start-time fair queueing, weighted by stake. | `TestFloodOfManySmallValidatorsNeitherDisplacesNorDelaysVotes`, `TestBacklogIsServedByStakeAndSize` |
| A message of a peer that the core ignores was still decoded and queued, and ran every rule. | It is dropped on arrival. | `TestMessagesOfAnIgnoredSenderAreDroppedBeforeDecoding` |
| The limit on responses was the same for each peer: 700 small validators could request 49 MB/s of committee quorums, twice the link. | A shared limit, and above it one for each peer by stake. | `TestRequestsOfManySmallValidatorsCannotFillTheLink` |
| Every validated proposal's execution stayed in memory until its height was applied. | A cache of 128 MiB. An evicted execution is repeated when its block is certified or gets a child. | `TestExecutionsAboveTheLimitAreFreedAndRepeatedOnDemand` |
| A thief with an access key could exhaust the firm's API limits, and so delay the revocation. | Small operations fall back to a reserve of their source host. | `TestRevocationIsAcceptedWhileAStolenAccessKeyExhaustsTheFirmsLimits` |
| A batch that was pending both at the last checkpoint and at a crash kept its space. | Each checkpoint lists such batches in an optional file. | `TestBatchPendingAtACheckpointAndACrashReleasesItsSpace` |

The options below were rejected by reasoning, and were not built.

- **Metrics.** A sample at each block's application looks independent of the seat, but the next round overlaps, and its build
  can already be running. Skipping the sample during a build reveals the seat by the skip. Waiting for a later block before
  serving it freezes the memory metrics during a stall, when operators need them.
- **Queue.** Charging each sender its measured CPU time would charge one honest voter for the pairing that its vote
  completes. Costly invalid messages are already limited to three for each peer in 30 s, so a message is charged by its size.
- **Revocation.** Limits for each access key do not help, because the thief has the firm's own key. A reserve for each firm
  can be exhausted with forged operations. The source host is the one thing that the thief does not share.
- **Orphans.** Scanning the log from the oldest pending batch needs no file, but must then find every block that refers to a
  scanned batch. Damaged and repaired block records make that unreliable, and a mistake erases certified data.

The `flood` behavior of `byzantine-120.json` ran alone for 28 s, on one shared 32-core host, in the order after, before,
before, after. "Before" is f4c23f9. "After" is 62b8c0a, which has the fair queue and the early drop, and no response limit.

| | Longest gap | p99 | CPU for each validator | Dropped before decoding |
| --- | --- | --- | --- | --- |
| Before | 25.4 s, 8.6 s | 37.6 s, 11.5 s | 0.146, 0.128 cores | 0 |
| After | 5.9 s, 2.9 s | 10.1 s, 6.7 s | 0.132, 0.136 cores | 1.2 and 1.3 million messages |

The gaps are shorter, but two runs each do not establish that, and the 25.4 s run overlapped a compilation. The old queue
never overflowed in these runs, and the guess that the early drop would save measurable CPU time was wrong.

An execution of 655,360 minimal transfers and its batches measured 319 MiB of heap. The cache's estimate for it is 348 MiB.

## Second review

Another model that wrote none of the code read the changes to the validator since 772ae2f: consensus timers and deferred
committee votes, the fair queue, the execution cache, write-back, the list of pending batches, the receipt cache, the API's
workers and reserve, the transport's send order and poller, and the data plane's admission. It skipped the lab, the
simulator and the benchmarks. It found no way to fork, sign twice, lose data, deadlock or leak a permit, and one defect.

| Defect | Fix | Test |
| --- | --- | --- |
| A retry got `rate_limited` instead of its result, if its firm was over its quota and its block was committed between the lookup of results and the pool's `Submit`. | A refusal by the pool repeats the lookup. | `TestRetryGetsItsResultIfItsBlockIsCommittedDuringOverload` |

`data-plane.md` also promised a result to every retry of a pending transfer. The pool recognizes only the same bytes, so a
new signature can be refused, and the page now says so.

No test was weakened. The one rewritten bound, in `TestBacklogIsBoundedDuringStallAndDrains`, fell from 80 MB to 72 MB. The
shared `WaitUntil` has a timeout of two minutes where two packages had one, which is a deadline and not an expectation.

**Stored data.** The 772ae2f binary certified 12,000 transfers on 4 validators, which were killed above height 171, after a
checkpoint. With the binary of 1129dce, each served the same 171 blocks, 400 balances, 3,000 sampled results and 60 receipts,
rebuilt no index, and certified further transfers. No test opened stored files of an earlier build, so
`TestDataDirectoryOfFirstReleaseOpensUnchanged` now opens a directory that 772ae2f wrote.

## Open

[guarantees.md](../../docs/guarantees.md#what-faulty-members-can-still-do) states the first five for users, and `api.md` and
`storage.md` the last two. Only the first has a test.

- **Copied keys.** A firm can register a public key that it saw in a proposal or a pending operation, and that
  change then fails. The operation is signed, and removing the firm ends it
  (`TestCopiedKeyFailsAnAdmissionUntilItsCopierIsRemoved`). A full fix needs a proof of possession, bound to the
  firm, for every key, and an X25519 key cannot sign one.
- **The work limit ignores stake.** It decides the result `limit_exceeded`, which headers commit to, so a change would make
  stored chains invalid. Each faulty firm can add about 50 ms to a block.
- **The transport's message limit ignores stake.** Decryption precedes the fair queue, and the queue divides the
  consensus goroutine's time without capping it.
- **Large proposals.** The latest two executions and their parents stay in memory whatever their size, and the pool keeps
  each proposal's batches for up to 30 s.
- **Traffic to third parties.** A firm can still register any unicast or loopback address, which then receives
  handshakes. A member that can forge its source address can also redirect its own sessions.
- **TLS connections.** Sixteen hosts can take all 4,096 connections of one validator, without a credential.
- **Orphaned batches.** They keep their space if the start after the crash is interrupted or finds a damaged block.
