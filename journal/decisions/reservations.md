# Reservations

[What is left](#what-is-left) lists the open work. `docs/results.md` has the rules, [state-table.md](state-table.md) the storage below them, and [connector-pending.md](connector-pending.md) the connector's part.

## The design, and the options that lost

| Question | Decision | Why not the other option |
| --- | --- | --- |
| What a post names | Both accounts, the currency, the amount and the reservation's ID | With only an ID, its receipt would prove no payment, and its balances could not be read when its batch arrives |
| Rows of an open reservation | One under (payee, payer, ID), and one under (payer, deadline, position) | A row under (payer, ID) needs a third for the payee's list and suspension. With the payee in the key, another firm's reservation is an unknown one without any check |
| Finding the ending | The ID index, under the reservation's ID and the firm payer + 1,024 | A row in the state table would stay forever, and be rewritten with each state. An ID of the payer could be used up first |
| The row with that key, for a post | At the end of the block | Row numbers are assigned before results are known, on another goroutine |
| The content of a release | In its row of 64 bytes | Reading the original would make recent feeds and every proof of the block depend on the archive |
| Its salt | From the members' genesis salt and the position | It has no signature |
| Feeds | A second feed has reservations and endings. Only a post is also a movement | Existing readers take every element of the feed for money, and any firm could make theirs fail with a new kind |
| An ended reservation | `unknown_reservation`; the payee asks for the ending | To tell it from another firm's, execution would read history, which a synced validator lacks |
| Returning a post | `return_of` is the reservation's ID | The payee chooses the post's ID, and could make the return seem to be of another payment |
| The reserved amount of a plain transfer's account | Not read if the firm has no open reservation. Otherwise from recent blocks, or a map of up to 2 million accounts | Most accounts have none, so a cache must answer for absent ones. A Bloom filter does not help the accounts that have one |
| Tombstones | A firm's summary row has a cursor behind the released ones | Each block would pass all earlier ones until the next full merge |

Reservations, posts and voids take the parallel path of plain transfers. `reservationWriter` keeps typed changes, and turns them into rows at the block's end.

## Measurements

All on three cores of a 32-vCPU AMD EPYC virtual machine whose load average was 35 to 110, so differences under about 20% are noise.

```sh
GOMAXPROCS=1 go test ./internal/validator/ledger -run '^$' -bench Reservations/plain -benchtime 250x -open-reservations 1000000
```

| The ledger alone; three runs, side by side; blocks of 8,000 payments | CPU time for a payment | Execution of a block | Live heap |
| --- | --- | --- | --- |
| Plain | 7.6 to 11.5 µs | 7.4 to 11.2 ms | 107 to 129 MiB |
| Plain, with a million open reservations on all 100,000 accounts | 7.8 to 11.0 µs | 8.9 to 14.6 ms | 179 to 227 MiB |
| Reserved, and posted in the next block | 33 to 44 µs | 87 to 121 ms | 159 MiB |

- **The ledger alone misses the target of 2.5 times a plain transfer: it takes about 4 times.** Two entries cost 2. The rest is five changed rows, each sorted, hashed, logged, flushed and compacted.
  The profile is flat, and its largest parts are cache misses. Next, try laying a finished block's rows out in key order (`getRow` is 5% of it).
- The target of 5% with a million open reservations is neither shown nor refuted. The execution of a block is 20 to 50% slower, which is 0.2 to 0.5 µs for a transfer.
- Without any reservation, this code is about 1% of `BenchmarkRound`'s profile. `Transfer` also grew from 88 to 120 bytes, which was not measured by itself.

A throwaway program drove a development network of four validators, with 250 ms rounds, through the Go client: 2,000 payments/s in calls of 100, for 10 s. Its epochs of 6 rounds inflate the cost of a block.

| Workload | A validator's CPU time; 0.86 to 0.95 s when idle | p99 to the final outcome |
| --- | --- | --- |
| Plain, three runs | 1.9 to 2.0 s | 0.44 to 0.49 s |
| Reserved and posted, three runs | 2.3 to 2.5 s | 0.61 to 1.21 s |
| Both firms follow the pending feed; 90% posted, 5% voided, 5% timed out; one run | 3.4 s | 0.94 s, for the answered ones |

At c9ecb3b9, with `GOMAXPROCS=1` and 100 blocks, a plain payment took 4.2 to 4.3 µs (four runs), and a reserved and posted one 20.7 and 21.8 µs, which is **5 times** as much. Of that profile, the checkpoint's compaction is 12%,
turning the changes into sorted rows 9%, and the flush 6%, so no local change reaches 2.5 times: it needs fewer rows for each reservation. With 100,000 queued payments, a plain one took 4.9 µs (two runs), or 15% more.

At 1c6bb216, with `GOMAXPROCS=1` and `-benchtime 200x`, in rotation on four cores of a host with a load average of 35 to 50:

| `BenchmarkReservations` | Runs | CPU time for a payment | Median against plain | Live heap |
| --- | --- | --- | --- | --- |
| `plain` | 6 | 4.8 to 5.6 µs | | 71 to 93 MiB |
| `plain -queued-payments 100000` | 6 | 5.5 to 6.2 µs | 14% more | 88 to 99 MiB |
| Also `-open-reservations 1000000` | 4 | 6.9 to 7.3 µs | **36% more** | 88 to 115 MiB |
| `posted` | 4 | 24.6 to 26.6 µs | **5.0 times** | 183 MiB |

So the ledger alone misses both targets, and no local change was found that reaches either.

- **A reservation and its post** must lose half of their time. Of about 20 s in one profile, the checkpoint's compaction is 2.8 s, turning changes into sorted rows 2.3, the prefetch 2.0, the flush 1.4 and the change log 1.3.
  Without all five, it would just meet the target. The largest single function of them, `Changes.getRow`, is 0.9 s, less than the spread between runs.
- **Open pending transfers** are rewritten with each checkpoint state. In profiles of the timed loop alone, where plain transfers take 6.4 s, the queued payments add 0.6 s: 0.3 for that compaction and 0.16 for the wake balances.
  With the reservations too, they add 2.9 s: 0.95 for the compaction, 0.3 for reading amounts of accounts, and the rest spread evenly. The target allows 0.3 s, so it needs states that reuse unchanged pages.

## Wrong guesses

- **Keeping 32,768 entries of a block for releases** left too few for 2 s of 250,000 transfers/s, as an existing test showed. It is 16,384.
- **A comparison sort of a block's rows** was 9% of all CPU time. A radix sort took it to about 1%, and the execution of a block from about 79 to 61 ms in single runs.
- **Reading a post's reservation during execution** would have let posts of unknown IDs put file reads into every block. It is now read when the batch arrives.
- **The seeded model missed three of 15 mutations:** a return that spends reserved funds, an answer while the release is due, and a second suspension of a payee. Each has its own test now.

## What is left

1. **The protocol version.** `Rules.AllowsReservations` is set in version 5. If that version is released first, move it to the next row. The index then needs no migration, but an earlier release would misread the new rows.
2. **The TypeScript client and verifier, and the console.** They know no new kind or result. A post's payment has the ID of `Transfer.GetPaymentKey`, and the payer's reference is in the reservation.
3. **The lab's workload and checker, and the promise check,** and so every test under faults: a halt across deadlines, and a post that races its deadline or a void on a network.
4. **A metric** of open and overdue reservations.
5. **Known weak points.**
   - A reservation costs 2 of an allowance, but the stages of an allowance are one block of entries apart. A firm far over its burst can cross two stages in one block, which delays the others in its batches.
     Stages that are two blocks apart doubled the overdraft of a plain flood, and failed two tests. Counting a reservation twice in a block's entry limit would keep it, and also bound the block's memory.
   - A listing passes tombstones until the full merge that it starts has ended ([queues.md](queues.md#wrong-guesses)).
   - Between scrubs, a wrong row of a reservation with a valid checksum is served. A block whose result depends on it differs from its header, which rebuilds the index.
