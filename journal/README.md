# Journal

Each file records one problem, the options that were tried with their numbers, and what failed. A record describes the commit of its time; `docs/` describes the product.

## Design decisions

| Record | Status |
| --- | --- |
| [A validator uses only a clock that peers agree with](decisions/agreed-clock.md) | Current |
| [Firms' allowances](decisions/allowances.md) | Current |
| [Stale answers, and the API's shared resources](decisions/api-freshness-and-sharing.md) | Current |
| [Which refusals are definite](decisions/api-refusals.md) | Current |
| [Waiting for outcomes in the API](decisions/api-waiting.md) | Current |
| [Concurrent requests to S3](decisions/archive-concurrency.md) | Current |
| [The archive](decisions/archive.md) | Current |
| [Draining a backlog](decisions/backlog-drain.md) | **Partly superseded** by [late-rounds](decisions/late-rounds.md), [one-rate](decisions/one-rate.md) |
| [The CPU time of a batch among 2,000 validators](decisions/batch-cpu.md) | Current |
| [Ed25519 batch verification](decisions/batch-verification.md) | Current |
| [Batchers against batching at the ingress validator](decisions/batchers.md) | **Superseded** by [shared-window](decisions/shared-window.md) |
| [Allocating beacon shares to firms](decisions/beacon-share-allocation.md) | Current |
| [Why a busy host's backlog lasts](decisions/busy-hosts.md) | Current |
| [From 83,000 to 250,000 transfers a second](decisions/capacity.md) | Current |
| [A lagging validator that does not gain](decisions/catch-up-rate.md) | Current |
| [Downloading missed blocks](decisions/catch-up.md) | Current |
| [Sharing the sending rate between channels](decisions/channel-priority.md) | Current |
| [Cheap retries](decisions/cheap-retries.md) | Current |
| [Certified checkpoints](decisions/checkpoints.md) | Current |
| [The Go client follows its validators' delay](decisions/client-delay.md) | **Partly superseded** by [latency-tail](decisions/latency-tail.md) |
| [The Go client: joining, hedging and pacing](decisions/client-dispatcher.md) | Current |
| [The Go client spreads a high rate](decisions/client-spread.md) | Current |
| [Committee size and threshold](decisions/committee-size.md) | Current |
| [A validator uses only a confirmed clock](decisions/confirmed-clock.md) | **Superseded** by [agreed-clock](decisions/agreed-clock.md) |
| [20,000 open requests a second in one connector](decisions/connector-http2.md) | Current |
| [A connector keeps the ledger's head in a cache](decisions/connector-ledger-head.md) | Current |
| [The connector's descriptors, daily limits and audit file](decisions/connector-local-limits.md) | Current |
| [Final answers, order and limits in the connector](decisions/connector-outcomes.md) | Current |
| [Pending transfers in the connector](decisions/connector-pending.md) | Current |
| [Reads that keep up](decisions/connector-reads.md) | Current |
| [A final status needs exactly one matching payment](decisions/connector-unique-status.md) | Current |
| [The connector](decisions/connector.md) | Current |
| [Consensus broadcasts through sites](decisions/consensus-through-sites.md) | Current |
| [Consensus timers and broadcast copies](decisions/consensus-timers.md) | **Partly superseded** by [tick-votes](decisions/tick-votes.md) |
| [Wrong answers of the console](decisions/console-answers.md) | Current |
| [Congestion control in the data plane](decisions/data-plane-congestion.md) | **Superseded** by [data-plane-window](decisions/data-plane-window.md) |
| [Simulating the data plane](decisions/data-plane-simulation.md) | **Superseded** by [joint-simulator](decisions/joint-simulator.md) |
| [The data plane's window](decisions/data-plane-window.md) | **Superseded** by [shared-window](decisions/shared-window.md) |
| [The drain among 2,000 validators](decisions/drain-at-full-size.md) | Current |
| [Erasure parity against pull repair](decisions/erasure-parity.md) | Current |
| [An unpredictable fallback seed](decisions/fallback-seed.md) | Current |
| [Sending to 1,000 and 2,000 peers](decisions/fan-out.md) | Current |
| [One route from the queue](decisions/few-senders.md) | Current |
| [A fleet from one inventory](decisions/fleet.md) | Current |
| [A validator behind an overloaded link](decisions/heavy-loss.md) | Current |
| [Hedges on a ledger that is slow at every validator](decisions/hedges-on-a-slow-ledger.md) | Current |
| [Firm keys in an HSM](decisions/hsm-keys.md) | Current |
| [The ID index](decisions/id-index.md) | Current |
| [Reading the index without a lock](decisions/index-views.md) | Current |
| [The ingress validator: retries, small requests and whole batches](decisions/ingress-cpu.md) | Current |
| [ISO 20022: final answers, identity and envelopes](decisions/iso20022.md) | Current |
| [Votes and data in one simulator](decisions/joint-simulator.md) | Current |
| [When a generated beacon key is final](decisions/key-generation-finality.md) | Current |
| [Dealerless beacon key generation over files](decisions/key-generation.md) | Current |
| [What the lab records, and how the checker proves positions](decisions/lab-history.md) | Current |
| [Shared links, the role attack and the client library in the lab](decisions/lab-role-attack-and-links.md) | Current |
| [Where the lab shapes packets](decisions/lab-shaper.md) | Current |
| [The lab measures where the time goes, and survives a lost host](decisions/lab-time-breakdown.md) | Current |
| [Votes get the links while a block is overdue](decisions/late-rounds.md) | Current |
| [The slowest transfers beside hosts that lose CPU time](decisions/latency-tail.md) | **Partly superseded** by [hedges-on-a-slow-ledger](decisions/hedges-on-a-slow-ledger.md) |
| [The CPU time after a batch is decoded](decisions/ledger-cpu.md) | Current |
| [Layout of the store](decisions/ledger-storage.md) | **Partly superseded** by [state-table](decisions/state-table.md), [state-beyond-the-cache](decisions/state-beyond-the-cache.md) |
| [The ledger's cost at 200,000 transfers a block](decisions/ledger-throughput.md) | Current |
| [Ledger time under wrong clocks](decisions/ledger-time.md) | **Partly superseded** by [confirmed-clock](decisions/confirmed-clock.md) |
| [Listing by a window of answers, and repair by offers](decisions/listing.md) | Current |
| [One queue before the log](decisions/log-queue.md) | Current |
| [A quorum whose block is lost](decisions/lost-blocks.md) | **Undone** |
| [Observers](decisions/observers.md) | Current |
| [The OCI image](decisions/oci-image.md) | Current |
| [1,000 validators on one host](decisions/one-host-efficiency.md) | Current |
| [One rate, from a validator's own reception](decisions/one-rate.md) | **Partly superseded** by [proven-rate](decisions/proven-rate.md), [path-loss](decisions/path-loss.md) |
| [Outside verification speed](decisions/outside-verification.md) | Current |
| [What an overloaded ledger waits for](decisions/overload-and-listing.md) | Current |
| [The sending rate and the cost of a packet](decisions/pacing.md) | Current |
| [The CPU time of packets at 20,000 transfers/s](decisions/packet-cost.md) | Current |
| [Loss of the path, or of a full link](decisions/path-loss.md) | Current |
| [Paths that drop full datagrams](decisions/path-mtu.md) | Current |
| [Controls in a payment file's titles](decisions/payment-file-controls.md) | Current |
| [IDs and amounts in a payment file](decisions/payment-file-ids.md) | **Partly superseded** by [payment-file-controls](decisions/payment-file-controls.md) |
| [Markers for payment batches, and encrypted references](decisions/payment-file-markers.md) | Current |
| [Where a payment's time went](decisions/payment-tracing.md) | Current |
| [Connecting every pair of validators](decisions/peer-handshake.md) | Current |
| [Three rounds in flight](decisions/pipelined-rounds.md) | Current |
| [Predecessors](decisions/predecessors.md) | Current |
| [Protocol versions](decisions/protocol-versions.md) | Current |
| [A sender is held back only by its quorum](decisions/proven-rate.md) | Current |
| [Queues and offsetting](decisions/queues.md) | Current |
| [Learning that no quorum hears a validator](decisions/reachability.md) | Current |
| [Recalls](decisions/recalls.md) | Current |
| [Relay avoidance on full links](decisions/relay-avoidance.md) | Current |
| [What limits the data plane on 2,000 validators](decisions/repairs-in-a-backlog.md) | Current |
| [The forward deadline stays as it is under a high load](decisions/requeues-under-load.md) | Current |
| [Reservations](decisions/reservations.md) | Current |
| [The time until a returning validator is useful](decisions/return-time.md) | Current |
| [The cost and length of a short round](decisions/round-cost.md) | Current |
| [Changing the round interval by governance](decisions/round-interval.md) | Current |
| [Rounds on busy hosts](decisions/rounds-under-load.md) | Current |
| [Seat arithmetic](decisions/seat-arithmetic.md) | Current |
| [Returns, groups and funding as kinds of transfer](decisions/settlement-rules.md) | Current |
| [Decoding a broadcast](decisions/shard-decoding.md) | Current |
| [One rate, one window and one deadline](decisions/shared-window.md) | **Partly superseded** by [one-rate](decisions/one-rate.md), [few-senders](decisions/few-senders.md), [listing](decisions/listing.md) |
| [Shared links with short queues](decisions/short-queues.md) | Current |
| [Sites](decisions/sites.md) | **Partly superseded** by [consensus-through-sites](decisions/consensus-through-sites.md), [shard-decoding](decisions/shard-decoding.md) |
| [Forwards avoid a slow batcher](decisions/slow-batchers.md) | Current |
| [Small receipts that retired keys cannot forge](decisions/small-receipts.md) | Current |
| [Reading the peer socket](decisions/socket-polling.md) | Current |
| [A validator that is short of CPU time](decisions/starved-validators.md) | Current |
| [State beyond the page cache](decisions/state-beyond-the-cache.md) | Current |
| [A typed state table for execution](decisions/state-table.md) | Current |
| [Why the README's limits stay](decisions/stated-limits.md) | Current |
| [Failed syncs, truncated indexes and the storage version](decisions/storage-recovery.md) | Current |
| [A period counts quorum round trips](decisions/tick-votes.md) | Current |
| [Four classes divide a sender's share](decisions/traffic-classes.md) | Current |
| [The CPU time for each transfer](decisions/transfer-cpu.md) | Current |
| [Tuning rules in release 0.5](decisions/tuning-rules.md) | Current |
| [Noticing that no quorum hears a validator](decisions/unheard-verdict.md) | Current |
| [The validator's CPU for each transfer, after the new data plane](decisions/validator-cpu.md) | **Partly superseded** by [transfer-cpu](decisions/transfer-cpu.md) |
| [The version 2 rules for keys, work, certificates and the beacon](decisions/version-2-governance-rules.md) | Current |
| [Withheld quorums, and an adversary that attacks progress](decisions/withheld-quorums.md) | Current |

## Measurements and reviews

- [Baseline](measurements/baseline.md)
- [Bounds, evictions and exits in consensus and the beacon](measurements/bounds-consensus.md)
- [Bounds and fatal errors of the ledger and the node](measurements/bounds-ledger-node.md)
- [Review of the tests that fixes changed](measurements/changed-tests.md)
- [Code review](measurements/code-review.md)
- [Comparison with 78705e4](measurements/comparison-with-78705e4.md)
- [Costs of observers, HSM keys, the sending rate and the connector](measurements/component-costs.md)
- [Showing that the consensus tests can fail](measurements/consensus-mutations.md)
- [What the fixes cost](measurements/cost-of-the-fixes.md)
- [The first data plane on the recovery scenarios](measurements/data-plane-baseline.md)
- [Where the documents contradicted each other](measurements/document-contradictions.md)
- [Fault runs on real processes and machines](measurements/fault-runs.md)
- [Faults of comparable systems, and the tests for them](measurements/field-failures.md)
- [Figures of releases before 0.5](measurements/figures-before-0.5.md)
- [Figures of the first data plane](measurements/first-data-plane-figures.md)
- [Does a test fail without each fsync?](measurements/fsync-mutations.md)
- [Interfaces on a ledger of 10 million transfers](measurements/interface-timings.md)
- [The tests of the known faults](measurements/known-fault-tests.md)
- [Review of tests that were loosened](measurements/loosened-tests.md)
- [Operations drills](measurements/operations-drills.md)
- [The manual of 0.5.0, followed as a new operator](measurements/operator-trial.md)
- [A second attempt to get a wrong answer](measurements/payment-review.md)
- [An independent check of the promises](measurements/promise-check.md)
- [The promises of release 0.5, checked from outside](measurements/promises-0.5.md)
- [What is slower than in 78705e4](measurements/regressions-from-78705e4.md)
- [The runs behind the figures](measurements/release-runs.md)
- [Runs at 1,000 and 2,000 validators](measurements/scale-runs.md)
- [A second implementation from the specification](measurements/second-implementation.md)
- [A host of `national-2000`, on 24 hosts](measurements/site-hosts.md)
- [Where the time goes at commit 78705e4](measurements/time-table-78705e4.md)
- [Where the time goes at 20,000 transfers/s](measurements/time-table-national.md)
- [Where the time goes with the new data plane, sites and short rounds](measurements/time-table-sites-and-short-rounds.md)
- [20,000 transfers/s for 20 minutes](measurements/twenty-minutes.md)
- [The upgrade to 0.5.0, checked from outside](measurements/upgrade-check.md)
- [Independent review of version 2](measurements/version-2-review.md)

## Bug notes

`bugs/` has one file for each defect, named as in its test or in [the known issues](../docs/known-issues.md). Most names start with the component, such as `api-`, `connector-`, `consensus-` or `storage-`.
