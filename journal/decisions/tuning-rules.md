# Tuning rules in release 0.5

The manual keeps the invariants. This is the overview of the rules behind them, as they stood during the development of release 0.5; the code has the current constants.

## Vote routing

Validators send prepare and commit votes to the aggregators that they have heard from. An aggregator is secret
until its committee vote and is trusted for nothing; one honest one is enough. It checks the aggregate once,
bisects only if that fails, and broadcasts the quorum. It drops votes whose keys cancel each other, because their
aggregate would be the identity, which is invalid.

Timeouts, ticks, resent votes and seed shares go to **collectors**: a prefix of a public stake-weighted permutation.
Each send reaches its first few validators and a window of the rest, which moves with each resend of one vote. The prefix holds at least 1/3 of
stake, so no smaller set can block it. Each resend also reaches one random peer, so a quorum or a seed that faulty
stake showed to only some validators spreads to all.

A validator in a stalled round resends its latest votes at least once a second, or asks two random peers if it
has none. A peer that is ahead answers with its quorums. A message from a later round or period causes the same
question. So a lagging validator learns that it is behind without any heartbeat. Only a verified commit quorum
sets the target of catch-up.

## Faulty validators

| Behavior | Response |
| --- | --- |
| Two conflicting signed messages | The proof is relayed, stored and shown to operators. The signer's proposals and committee votes are ignored for the rest of the epoch, but a locked block never is |
| An invalid stake vote | The aggregator ignores the signer's stake votes for up to 30 s |
| Three messages that fail verification | The receiver ignores the sender for up to 30 s |
| A withheld body or batch | Runners-up are validated before step 1, whose committee votes for one of them |
| A priority timed to split the committee | Step 1 repairs the split. The priority timeout does not follow the latest 40% of arrivals |
| Messages for future rounds | At most 5 rounds and 3 MiB are buffered, unverified |

Priorities, committee votes and prepare votes conflict only with the same round, period, step and signed parent. Two timeouts never
conflict. These local rules never affect rule 5, catch-up or outside verification.

## Time

Timers follow measured arrival times, so one configuration suits fast and slow networks. `internal/validator/consensus/timing.go` has the formulas.

Those of period 0 follow the earlier 60% of the last 64 leading priorities' arrivals, which faulty proposers cannot stretch. Those of later periods assume a message delay of 200 ms.
At intervals under 1 s, step 1 follows step 0 after one message delay. The wait for priorities is at most 1.5 s, and a validator that is short of CPU time waits longer.

With a message delay over 180 ms, small messages are sent twice, or three times in pipelined rounds, which shortens the wait under jitter. In pipelined rounds, a delay with which under 10% of proposals overtake their
priorities counts as a queue. Votes are then sent once, and above 400 ms a round starts only on a lock.

### Ticks

A quorum may need a minority with a slow link, disk or CPU, so a late period also counts quorum round trips. A validator sends the collectors a **tick** vote, which binds nobody and needs no write.
It votes for the next tick once it has the previous one's stake quorum. A timely round has none, and no tick outlasts its period.

| Rule | Reason |
| --- | --- |
| A tick vote waits for the validator's writes. It waits for the proposal that it needs for three times as long as recent executions took | The ticks then take as long as the slowest needed validator. A withheld batch cannot stop them |
| The last committee step waits for tick 1, and prefers the proposal with the most seats so far. It waits for that proposal until tick 2 | The slow votes have arrived. The batches of a slow validator's better proposal may not |
| Tick 3 waits for the last step's vote or the end of the timer, and the timeout vote for the quorum of tick 4 | Committee and prepare votes have had time to arrive |
| A period needs no ticks once stake that a quorum needs has sent no packet for 4 s | The outage has probably lost its proposals |
| Periods 4, 8, 16 and so on, and every 128th, have an **extension** of half a second for each period so far, from 4 s to 1 minute | Faulty stake can tick in place of a slow minority |
| A validator that restarts, or has missed two periods, announces its return. Its peers then use no extension for 15 s, for at most its stake's share of the time | A long attack does not lengthen the recovery |
| Under protocol version 4, period `p` waits at most 2^`p` − 1 s for ticks, up to 1 minute | Validators of the previous release send none |
| If the period that certified a block needed either wait, every period of the next round has it, at twice its first length | Each round would otherwise end in a late period, with an empty block |

### Ledger time

Each header schedules the next round's start. A validator waits for that time, but never longer than one interval. Each certified block's timestamp is a clock sample.
If 60% of the last 32 disagree with the validator's clock, it corrects its schedule by their median. `dovetail_clock_offset_seconds` shows the correction.
Late proposals look like a clock that is ahead, so the age of its head and the data plane use such a correction only as far as status replies of 1/3 of stake confirm it.

A block's timestamp must exceed its parent's. A validator votes for a new block only if the timestamp also passes two local checks:

| Check | Reason |
| --- | --- |
| At most 5 s ahead of its clock, or exactly 1 ms after the parent's | Faulty stake cannot move ledger time far, and corrected clocks cannot halt the ledger |
| At most 60 s old, unless the block is of a period from 8, and so empty | A proposer cannot date a block before a halt, and settle transfers that expired since |

The age is measured by the earliest of the local clock, the samples' median, and the clock of the slowest 1/3 of stake.

Both checks apply only until a block has a prepare quorum. It may then be certified already, so it settles its transfers even after a halt of any length, at the time in its header.
**A transfer can no longer settle once ledger time has passed its expiry, and no wall clock shows that.**

Ledger time cannot go back, so a validator proposes, applies these checks and reports its time only once its clock is **confirmed**. Until then it votes only for locked blocks.

| Situation | Response |
| --- | --- |
| The kernel reports a synchronized clock | The wall clock is confirmed |
| Otherwise, the operator has set `trust_clock`, or `peer_address` is a loopback address | Likewise, but a start over 55 s after the head first waits for the times of over 90% of stake, for at most 5 s. If 10% is over 55 s behind, the validator takes that time, as after a jump of its wall clock |
| Otherwise, 1/3 of stake reports the same confirmed time | The validator takes that time |
| Otherwise, 10% of stake reports a confirmed time that its wall clock has reached | Likewise. If that stake is faulty, it can withhold a time, or choose any up to the wall clock, until the host synchronizes |
| The wall clock jumps by more than 1 s | The validator keeps its earlier time, by its monotonic clock. It follows at once if 1/3 of stake is there already. It follows a synchronized clock at once if that brings it nearer to ledger time, and otherwise after 5 minutes |
| Status replies show 1/3 of stake ahead of the local clock | For 5 minutes it also accepts timestamps by those clocks: up to 55 s later than by its own, or than by its head at its start, or as late as the recent certified blocks' |
| They show 1/3 of stake over 60 s behind, and the recent certified blocks are behind too | It dates its proposals by the later of the two |

Ledger time does jump ahead if more than 2/3 of stake has confirmed clocks that are ahead, as from a wrong time server, or from wrong wall clocks that a faulty 10% confirms. It then advances by 1 ms a block
until real time has caught up, and transfers need an expiry beyond it.

## Feedback loops

| Loop | Rule |
| --- | --- |
| Capacity | The network's rate is the load times a gain that falls with congestion, and restarts near the calm load after an overdue block |
| Window | A sender has its rate times the base delay and 0.4 s in flight, and stops while no quorum answers or a block is overdue |
| Shares | Senders divide the capacity max-min by their firms' weights, and each accepts about a second of its share |
| Forwards | A missed deadline selects the next batcher, and a slow forward halves the forward window |
| Deferral | A copy waits while its firm has a backlog, and at most as long as its owner has lately needed and 3 s more |
| Parity | It follows the measured loss, and the jitter while no sender has a backlog |
| Relays | A sender avoids the relays that miss its shards, and a site the distributors that its members suspect |
| Listing and repair | Validators sample who holds a batch, list it once enough do, and repair what others lack with exponential backoff |
| Exclusion | A sender over a limit is ignored for a growing time, and a validator that lags far behind gets no shards |
| Timeouts | They follow the base delay, and stretch with the lateness of the validator's own timers |

## The path of a transfer

```
client -> ingress validator -----forward-----> batcher
                |                                 |
                '-------- own batch --------------+--> relays (one shard each) --> every validator
                                                  ^--------------- acknowledgments --------'
```

1. The **ingress validator** accepts a transaction, and keeps it in memory until it is certified or can take no position. After a crash, the client's retry brings it back.
2. At a low rate, it forwards the transaction to the **batcher**, which merges all validators' forwards, because each batch costs every validator a signature check.
   The batcher proposed the first block of the previous **turn**: it is drawn by stake, and was recently alive. A turn has the rounds that fit in a second, counted by height, and at least one. Before protocol version 5 it is one block.
3. It batches the transaction itself if its submissions fill 32 KiB in 150 to 250 ms, by the network's size, or if 32 KiB of its own firm wait. Its own firm's operations get batches of their own.
4. The **sender**, which is whichever validator cuts the batch, broadcasts it within its window.
5. Every validator verifies the batch's signatures, gives it to the ledger, and acknowledges it on request.
6. A proposal lists the batch. If the batch is instead withheld, omitted or evicted, the ingress validator sends the transaction again.

## Rate and window

The **quorum delay** is the time from a broadcast until more than two thirds of stake have acknowledged it. It covers the queues of links and CPUs alike.
The **base delay** is its value without a queue, and most timeouts derive from it.

The **capacity** is the load, which every validator sees, times a gain that falls from 1.4 to 0.7 with the **severity** of congestion. All senders therefore reach nearly the same estimate, with no message and no setting.
The link's rate bounds it. The gain is 1 at a severity of 1, which is any of these:

| Signal | Lowers the capacity to no less than |
| --- | --- |
| During a backlog, 5% more shard loss than usual, in both its own and the batchers' broadcasts | 1.2 times the **calm load**, which is the recent one without a backlog |
| A wait of 0.4 s for its own workers, if a recent quorum delay shows a third of it, and unless it is outpaced | The same; or 256 KiB/s if the wait exceeds the base delay too, after a halt or behind a large backlog |
| A quorum delay 0.4 s above the base delay | 3 times the calm load, or 5.5 MB/s: faulty relays can cause it at any load |

Only the workers' wait takes it below 80% of the recent peak load. For 8 s after one of the first two signals, it approaches that load slowly. Otherwise it doubles with the load, except in the drain after a halt.

A sender paces its batches at its share of the capacity, or at its **proven rate** if that is higher: twice the rate that a quorum last acknowledged, falling to nothing as the quorum delay shows 0.4 s of queue.
So its own loss, workers or link estimate never hold it back while the quorum keeps up. Its **window** is that rate times the base delay plus a tolerated queue. A batch leaves the window with its quorum or its block.
If no quorum answers, the sender stops and only probes. So a partition stops the broadcast by itself, and the backlog later drains through the ordinary path.

A block is **overdue** once its round has taken 1 s longer than the median of the last nine, or than the round interval. The votes then get the links: until the next block nobody cuts, resends, forwards or repairs in the background.
The capacity halves every 0.5 s, down to 1.5 times the calm load, and each sender resumes at a random time within 1.5 s. A validator's own firm's operations are exempt from that, and from the rate.

## Fair shares

A firm's **weight** is three quarters its share of stake, and one quarter an even share. Its busy validators divide that, and a batcher has extra weight for the forwards.

Each batch states whether its sender has a backlog. Every validator sees every batch, so each sender computes its own max-min share with no round trip. Unused shares go to the senders with a backlog.
The same weights divide a sender's queue, the validation workers, repairs and a full block. A firm's operations have their own queue, so a flood from a stolen payment key cannot delay its revocation.

A validator accepts about a second of its rate, and up to 64 MiB during a halt, when a refusal would only cause retries. Beyond that it refuses the firms that are over their share of its queue.
A quarter of the 64 MiB is reserved for the firms by weight.
At any rate, a firm is not refused before its transactions have waited 1 s and reach its weight's part of 5.5 MB, and 128 KiB.

A faulty sender can ignore its window, so receivers enforce limits too. None refuses a sender within its share.

| A validator | Receivers |
| --- | --- |
| Has too many uncertified bytes, or batches that wait too long for a worker that is not outpaced | Refuse its new broadcasts |
| Sends too many small batches, or overruns its window | Ignore its broadcasts for some seconds, and for longer if it repeats that |
| Sends a wrong signature, an invalid codeword, or mostly unregistered keys | Ignore it for some seconds, on that route only: broadcasts, relayed shards or forwards |
| Forwards above the rate at which it should batch, or 4 s after a block became overdue | Drop the excess |
| Sends a distributor more shards than a relay can have for it | Keep the excess, and do not pass it on |

### Retry copies

During a halt or a backlog of over 2 s, clients' retries leave copies of one transaction at several validators. A hash of its ID selects one **owner** among its firm's senders.
Every other validator defers its copy while the owner may be sending it, and drops it once a batch has it. The firm's own validators release their copies behind what they own, and the others once the firm states no backlog. A deferral is bounded, so a transaction that its owner lacks is only sent later.

## Forwards

A forward's deadline is about four hops and 0.4 s, and twice that during a drain or a shortage of CPU time. After a miss it goes to another of the last three turns' proposers, and from the third attempt the deadline doubles.
After two misses, or three for another firm's transaction, the validator batches it. Only those proposers accept forwards, because a faulty validator could otherwise make everyone send small batches.

The **forward window** bounds the bytes that a validator has forwarded and not yet validated in a batch. The excess waits in its queue, where each batch removes the copies that retries have left.

## A shortage of CPU time

While a validator's timers are usually over 5 ms late, late data is queued rather than lost. So its timeouts grow by their usual length for each 100 ms of lateness, to at most eight times.
It makes eight forward attempts, samples more slowly, and adds no parity for jitter.

Signatures take about 40% of a validator's CPU time, and it skips those of a certified block's batches. So one that is too slow to vote still follows the ledger and answers its clients.
It is **outpaced** for some seconds after a quorum certifies a batch that has waited 0.4 s for its workers. It then keeps every broadcast, allows its forwards 4 s more, and sends what it has accepted even while it lags.
While it is behind, its workers pause, and catch-up takes the received batches without a download.

## Broadcast

The sender splits a batch into `k` data shards, adds Reed-Solomon parity, and signs the Merkle root of all `n` shards. Each shard goes to one **relay**, which sends it to everyone.
Any `k` shards give the batch. The receiver checks it by the payload's digest, or else encodes it again and compares the root.

The sender cycles through the relays, and caps each firm's part of a batch. It avoids every **silent** relay: one that has stopped, alone or with its site, that a sibling has just listed as a suspect, or that delivers under half of what the others do.
Of those that only miss more shards than the others, it avoids the worst: up to a third of the relays, or an eighth during a backlog, when the rest would overflow.
It probes avoided relays with repeated shards, so they return unaided.
Parity covers the measured loss. It rises with jitter, so that receivers can skip the slowest shards, but not during a backlog, when it would lengthen the queues. It then covers at most 15% more loss than usual.

| What is missing | Repair |
| --- | --- |
| Too few shards came back to the sender | It sends the rest through other relays |
| A receiver lacks shards | It requests them from two validators that sent it some, with exponential backoff, for up to 8 s |
| A validator answers that it lacks a batch that a majority holds | The validator that asked sends it one shard, from which it repairs the rest |
| A quorum answers, but lacks the batch | The sender broadcasts its transactions again |
| A proposal or certified block lists a missing batch | The validator fetches it at once, whatever the limits |

### Sites

A site is the validators of one firm that announce the same name; they are **siblings**. A validator without one is a site of one. Package `site` has these rules.

- A relay sends a shard to one member of each other site, the **distributor**, which varies by shard. That member verifies it and passes it to its siblings, which check it only if the batch's digest fails. Consensus messages are direct.
- Each member broadcasts a list of its **suspects** while it has any. A member whose suspect is a shard's distributor gets its own copy from the relay.
- To save those copies, relays omit the most listed members as distributors. A majority of the running members always remains, so false lists cannot give a faulty minority all shards.
- Members repair or fetch a batch in an order that its hash selects, one base delay apart and doubling in number. They pass repaired shards on, and fetch from a sibling that has the batch.

| A sibling | Is a suspect |
| --- | --- |
| Misses three heartbeats, which are 200 ms apart | Until the next one |
| Passes an invalid shard. Or, over 0.8 s and about 128 shards each, passes under half as many in time as a majority does, or under a sixteenth of the mean | For 4 s, doubling to 64 s |
| Has had no round trip under 20 ms in 10 s | Until it has one |
| Is of this firm, and has completed no handshake in 5 s | Until it does, because relays may know it as a sibling |

A list is repeated every 2 s, or 5 ms for each validator if that is longer, and expires after three times that.

## Proposals

A proposer trusts no sender's claim that a batch is widely held. Each validator asks random validators, drawn by stake, which batches they hold, and keeps each batch's last 32 answers until it leaves.

| A batch | Is listable |
| --- | --- |
| Arrived in time, from a trusted sender without a backlog | At once |
| Is **confirmed**: 80% of at least 8 answers hold it | At once |
| Has 4 more answers that hold it than lack it | One repair time later: the base delay and 0.4 s |
| Is **refuted**: 4 more answers lack it than hold it | No longer. If it was trusted, its sender is not trusted for a minute |

While a block is overdue, or its sender has a broadcast that fails to complete, only a confirmed batch is listable. An overdue block also makes silence count as a denial, because only one side of a partition answers.

The proposer sends its manifest to every validator, so the batch count of a proposal is bounded in inverse proportion to the validator count. Senders enlarge their batches, from 32 to 128 KiB, to stay within that.
In a full block, each firm first gets the whole batches that fit its weight's part of every limit, however many senders the others have.
Firms whose oldest batch exceeds that part share the sum of their parts, oldest batch first, and at least one batch. The firms and the batchers share the rest.
A validator that has just caught up or been outpaced does not propose in period 0, because it has missed batches.

Against censorship, a step 0 committee member passes over a block of period 0 that omits a batch of which all of these hold:

- A clear majority holds it, and it has been listable for long enough that every honest proposer lists it.
- It has a new transfer that does not expire soon, and its sender is within its limits.
- The block has room for it, and no recent block was overdue.

A batch is evicted once it has no new transfer, has failed to spread, or has been passed over by many blocks. Time alone evicts nothing, so a halted ledger keeps its batches.
The ledger itself retains those of a validated block.

## Transport limits

| Limit | Value |
| --- | --- |
| Send queue | 32 MiB for consensus, 8 MiB for fetch, and for data 32 MiB or a second of the rate. A peer may use an equal part, and at least 2 MiB; without a session, its newest 16 KiB |
| Time in a send queue | 2 s for consensus, 0.5 s for data, 1 s for fetch |
| Time in the socket | Data that has waited 2 s is discarded, so that a validator that lacks CPU time still sees votes. `dovetail_channel_stale_drops_total` counts it |
| Reassembly | 1,024 messages and 1 MiB for a peer, for 2 to 3 s. Above 16 MiB in total, 24 KiB for a peer |
| Key agreements that one peer can cause | 5/s, burst 10 |

### Sending rate

A validator measures its outbound link and sends just below that rate, so that a backlog waits in the validator, where votes overtake it.
Consensus, the broadcast and catch-up all use this one estimate. It starts at 92 Mbit/s and survives idle time. `dovetail_send_rate_limit_bytes` shows it.

- **It rises by pulses.** A part of the backlog leaves at once, between two trains of pings. The trains' distance on arrival shows how fast the link carried it.
  Under jitter, a short pulse raises the rate less. The next pulse can undo a rise that was too high. A pulse cannot overflow a link's queue of 200 ms. One pulse of filler follows each start.
- **It falls when a queue stands.** Data then pauses briefly, and the rate falls by up to half, to no less than 92 Mbit/s, or 20 if the queue recurs. If the delay outlasts the pause, it belongs to the path, and the rate returns.

Behind a queue of a few milliseconds, which a pulse overflows, the validator **spreads** its bursts: it sends at its recent rate, plus what clears the backlog in 25 ms.
Under jitter, data has up to 150 ms. Pulses are then slower, and the rate falls if they, or the usual packets, are lost.
If a link drops packets without queueing, set `send_bytes_per_second`.

### Consensus queue

Received consensus messages wait in one bounded queue for each sender, and are served by weighted fair queueing. A sender's weight is nine tenths its share of stake,
and one tenth an even share. So a flood delays no sender that has no backlog, and its excess is dropped before decoding. Requested block bodies, quorums and status replies
share 2 MiB/s; above that, each peer has its weight's part.

## Reachability

A peer is **reachable** if it has a session, and has answered a ping since it last missed five in a row. Messages go to every peer with a session, reachable or not, with one exception.
While over two thirds of the other validators' stake are reachable, a peer that has been silent since its failure gets nothing on the data channel. The others need that part of their links to relay in its place.
A pong that takes over 10 s does not make a peer reachable, but keeps its session. The unheard flag asks the receiver for a ping: its sender has heard nothing since that failure.

A validator pings four peers, drawn by stake, twice a second. An unexpected result causes twelve more draws. If four of one survey are silent, or most unreachable ones answer, every peer is pinged.
So a validator that is cut off, or is not heard, knows that in 2 to 4 s at any network size, and up to a second later under 300 ms of jitter. A single peer is pinged once it has been silent for 16 data messages.
Pings for other causes share a limit for each peer: a burst of 10, then one in 5 ms times the peer count. So behind an overloaded link, a validator sends 200 of them a second and gets as many, at any network size.

### Requester

Objects that a proposal or a certified block needs come first; catch-up takes turns with each proposer's batches. An object comes whole from
one peer, so an invalid one identifies its sender, which is avoided for a minute. A second peer is asked when the first is silent or slow. A request times out within 2 s, or
one and a half times the round trip to a third of stake if that is longer. Under loss, a download of history gets up to nine times as many requests before it changes its peer. Refusals
are limited for each proposer, so nonexistent batches cause few requests and delay no other fetch.

A **congestion window** bounds the requested bytes that have not arrived, because the sending rate shows neither the inbound link's
other traffic nor the validators that share it. A window starts at a third of the sending rate, and falls when requests queue or chunks are lost. There are three:

| Window | Why it is separate |
| --- | --- |
| History from outside the site; `dovetail_fetch_window_bytes` | It yields to the other traffic on the uplink |
| History from siblings | That traffic does not cross the uplink |
| Pending batches, such as a proposal's | A round waits for them, so the broadcast's own queue must not close it. It never falls below a third of the sending rate |

### Server

Firms with waiting requests get equal shares of the bytes read and sent, and of the time of reads, also for a refusal. A read of rows decodes a whole block, so
one runs at a time. Each firm may queue 1,024 requests for pending batches, as many for rows and as many for other history, and one that has waited 500 ms is refused. History yields to the broadcast: none is read while 1 MiB of data and fetch waits to be sent.

## Files of the index

| File | Row | Content |
| --- | --- | --- |
| `restart-point` | Sealed | The header, the registry, row counts, the list of runs, the end of the change log, and the range of missing blocks |
| `pending` | Sealed | The addresses of the batches that were pending at that restart point |
| `run-checksums` | Sealed | A checksum of the end of each run, so that one of another index counts as damaged |
| `retained` | Sealed | The floor, and the heights up to it whose rows the index still has |
| `entries` | 64 bytes for each entry, funding, defunding, retired key, and post or void that took effect | ID, position, result, firms, both new balances, and the transfer's address and checksum |
| `blocks` | 128 bytes for each block | Hash, timestamp, address (0 if missing), row ranges and the hash of its rows |
| `batches` | 16 bytes for each batch | Its address |
| `../ids/keys` | 512 bytes for 29 rows | Each row's ID, and its firm in 12 bits |
| `ids-*.hashes` | About 6 bytes for each entry | A keyed 44-bit hash of firm and ID, Rice-coded, and its row. A hash selects its 512-byte page |
| `times-*.run` | 16 bytes for each firm and 65 s | The first row with a UUIDv7 of that time |
| `balances-*.run` | 16 bytes for each changed account | The balance |
| `state-*.run` | 22 bytes and the value for each changed row | The state table, as a B+ tree of 4 KiB pages |
| `postings-*.run` | 16 bytes for each debit or credit | The account and the entry's row |
| `snapshot-*` | Sealed | A stake snapshot that differs from the one before |
| `handoff-*` | Sealed | The last block before such a snapshot, once it is archived. Each start replaces a lost one from the archive |

A **run** is an immutable file of sorted records. Each restart point adds one of each kind, and runs of one size are merged.
Archived rows are freed, so `entries` and `batches` are sparse. After each 8 TiB, a table continues in a file with the suffix `.1`, `.2` and so on.

