# The manual of 0.5.0, followed as a new operator

A tester who had not written the code followed the README and `docs/` at 7cce1f5b, on two cores of a busy host.

## The README

In a fresh clone with an empty home directory, `go run ./cmd/dovetail devnet demo` passed in 133 s with its downloads and compilation, and `go test -short ./...` in 214 s.
Other processes shared the two cores. The installed program ran the demonstration outside the checkout in 11 s.

## The trial

Four firms launched a network on loopback with TLS, with epochs of 20 rounds. One had three validators in two sites (30% of stake) and an observer, from one inventory. Another had all its firm keys in SoftHSM.
Signals and a local `rsync` replaced systemd and SSH. No container runtime was available.

| Step | Result |
| --- | --- |
| Two rolling restarts and a change from 2 s to 250 ms rounds, while a connector signed with SoftHSM | All 27,160 payments settled, the slowest request in 2.1 s. The payer's balance fell by their sum |
| Two key rotations in a row, after failures of the install program and with a wrong `--key` | All 14,460 payments settled, and the balance matched |
| JSON: payment, reservation, post, void, queue, cancellation, recall, answer, return, and the lists | As documented |
| pacs.008 (plain, queued, instant), pacs.002, pacs.004, camt.056, and camt.052 to camt.054 | As documented |
| A supervisor at the observer; a connector at the observer; the token's directory removed for 3 s | As documented |
| `transfer trace` after 43% of stake was paused for 10 s | `lost_quorum`, 10.5 s |
| The installation commands in a mount namespace, a lost disk, a backup and its restore, the image's unpacked files as its user, and `prometheus-fleet.yml` | Both validators voted, and all four targets were up |
| 198 variants of an inventory, a proposal, a routing table, a JSON payment and a pacs.008; about 70 mistakes in flags, URIs, configurations and requests | No crash and no silent misreading was seen. The table below has the unclear answers |

## Defects

| Defect | Outcome |
| --- | --- |
| A connector whose `--key` was revoked, or of another role, answered `/readyz` with 200 while every payment stayed pending. With a wrong `--firm`, it blamed the encryption key | Fixed |
| `check-stop` missed most of a recent outage in a large network | Reduced; see below |
| `genesis assemble` with two versions of one firm's file said `firm "Beta" follows firm "Beta"` | Fixed: it names both files |
| The release archive lacked `CHANGELOG.md`, which has the upgrade steps | Fixed |
| The manual did not state the limit on traces | Fixed |
| A firm directory as `key_directory` gives `the list of private keys is empty` | Left; the message names the key and the path |
| `transfer feed` prints 12.50 USD as `+1250 USD`, while `account list` prints major units | Left; `--help` says so, and it is released output |
| Some JSON errors name a Go type beside the field and the cause | Left |

## How soon `check-stop` sees an outage

Among 6 validators, it refused 2.5 s after another firm's was killed or paused. It accepted while that validator restarted with an empty disk and did not vote yet, although the stop would have left 66% of stake voting.

A validator pings all peers only once a third of a sample is silent. The transport tests' star of 2,000 equal peers, in virtual time, lost a range of consecutive IDs. The hub sent them no data, as on an idle ledger.
The table has the percentage of all stake that the hub reported as unreachable, in one run each:

| Outage | 5 s | 15 s | 30 s | 60 s | 120 s |
| --- | --- | --- | --- | --- | --- |
| 15% | 0.4 | 1.6 | 3.7 | 7.0 | 11.3 |
| 24% | 0.6 | 3.0 | 6.0 | 10.5 | 17.0 |
| 30% | 30 | 30 | 30 | 30 | 30 |

`check-stop` took the worst single validator's view. The samples are independent, so it now takes the union. For an outage of 24%, over independent runs of the hub:

| Validators in the union | 5 s | 10 s | 15 s |
| --- | --- | --- | --- |
| 1 | 0.6 | 1.8 | 2.8 |
| 4 | 2.6 | 6.0 | 9.1 |
| 32 | 15.9 | 21.9 | 23.6 |

A small fleet, `dovetail status` and `DovetailReachableStakeLow` still lag. A request that makes a validator probe all silent peers would end that; it was not built, because it needs a new route with a rate limit.

## Commits that had no review

| Commit | Attempt | Result |
| --- | --- | --- |
| ede06a7e, the HSM's lock | Reading, and the token's outage above | No wrong signature or deadlock found. A `C_Login` that never returns holds `loginMutex`, so it blocks every session that opens later; the manual's remedy, a restart, applies |
| 2c185b95, the limit on traces | 90 traces, 50 at once | 7.0 s, which is the burst and 10 a second. A payment is not charged, but the firm's own feed waited behind them: 21,153 movements took 6.4 s |
| 3fd2054f, the log's eviction | Reading | Sound: the loop's condition excludes the wrapped difference |
| e5f4180c, the sample of the sending rate | Reading | Sound: the sample is never empty there, and the oldest peer goes first |
| 11c757dd, a shard's padding | 19,197 random codewords of 4 to 33 shards, with one bit changed in a data or parity shard, half of them in its last 64 bytes | Each error named the shard |
