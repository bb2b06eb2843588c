# Queues and offsetting

`docs/results.md` has the rules. A queued payment is a pending transfer, and shares its deadlines, endings, limits and feed with [reservations](reservations.md).

## The design, and the options that lost

| Question | Decision | Why not the other option |
| --- | --- | --- |
| A queue's storage | A doubly linked list for each priority, under keys of (payer, account, ID) | A range of rows passes the tombstones of all cancelled payments behind a blocked one, in every block. That work has no count that all validators agree on |
| When a payment settles | After the block's batches, with one algorithm for arriving funds and for offsetting | Settling at each credit would put file reads on the serial path of plain transfers |
| Which queues a block examines | Those that changed, and those credited up to their wake balance. Each firm has its own list | Examining every credited account makes plain traffic pay for blocked queues. "Covers the first payment" misses a credit that only completes an offset; the least deficit of the last examination does not |
| All other causes, such as a resumed firm | A sweep of 64 accounts in every 32nd block, and after each change of the registry | A list of the payments to each payee would be a third row for each |
| Overflow | Amounts up to 2^50, and no settlement for a balance beyond 2^61 | If a candidate's admission depended on its payee's sum, one huge unfunded payment could block all others to that payee |
| The payee's feed | The payer's original as a plain transfer, with its reference | A payee does not opt in, so a new kind would let any firm break its readers. So a payment waits for at most 24 hours, one less than a validator keeps its block by default. With 31 days, any payer could stop its payee's feed during an archive outage |
| A settlement's rows | One with its content and one with its balances | With the content in the original, every proof of the block would need the archive |

## Order: strict queues gridlock

The target is the offline result of `payment_day.py` at 5% liquidity, whose queues allow any order. Offline variants of that script gave these shares of value:

| Rule | Result against the script |
| --- | --- |
| Strict order, Bech-Soramäki over all queues | Over a point lower on 3 of 36 seeds. The queues peak at 1,300 to 10,400 payments |
| The same over the first 1,024 payments, equally many of each payer | **Gridlock on 9 of 20 seeds,** which settle 20 to 77% |
| Over 1,024, in proportion to the queues' lengths; over 2,048 | Gridlock on 7; on 5 |
| Any order; remove the smallest sufficient payment, or else the last; or else the largest | Over a point lower on 1 of 36; on none. The queues peak near 120 |
| Strict up to 8, 16, 32 or 64 payments of an account, and any order above, over 1,024 | No gridlock. Over a point lower on 2, 3, 2 and 4 of 30 |

So `normal` keeps its order up to 32 payments, a third priority `low` never does, and `urgent` always does. The first five seeds on a devnet hid the gridlock, and the next five showed it.

The final rules on a devnet of four validators with 250 ms rounds, through the Go client: five random seeds at both priorities at the same time, each payment sent once, each tick after the outcomes of the last.
All 600 final balances equal the opening ones plus the payments that left the queue.

| Seed | Offline | `normal` | `low` |
| --- | --- | --- | --- |
| 1212641 | 99.2% | 99.6% | 99.2% |
| 3700473 | 94.0% | 97.8% | 94.2% |
| 6527889 | 98.7% | 99.9% | 98.7% |
| 2638331 | 99.6% | 99.5% | 99.6% |
| 6554935 | 97.4% | 98.5% | 97.4% |

At 1c6bb216, the same through the connectors' `/v1/payment-batches`, with five new random seeds. All 600 balances were right again. **`normal` missed the target on one seed,** by 1.9 points, as its offline variant does on 2 of 30.

| Seed | Offline | `normal` | `low` |
| --- | --- | --- | --- |
| 7781316 | 96.6% | 94.7% | 96.7% |
| 3957846 | 99.6% | 99.5% | 99.6% |
| 5041076 | 97.3% | 98.6% | 97.3% |
| 6409895 | 99.0% | 99.7% | 99.0% |
| 4945959 | 99.0% | 98.8% | 99.0% |

## Time and memory

On three cores of a 32-vCPU AMD EPYC virtual machine whose load average was 25 to 65.

| `BenchmarkOffsetting`: a block's execution with 100,000 queued payments, over its five workloads | Median | Slowest of 40 |
| --- | --- | --- |
| 2,048 payments of 512 accounts, and a cache of 1,024 pages | 19 to 31 ms | 47 ms |
| A cache of 4,096 pages | 11 to 24 ms | 43 ms |
| Also 1,024 payments of 256 accounts | 5 to 15 ms | 19 ms |
| Also cached pages without pointers, which take 18 MiB instead of up to 56 | 5 to 13 ms | 16 ms |
| The final rules, in a later run | 5 to 16 ms | 26 ms with 20,000 accounts, and 15 ms otherwise |
| At d767eda9, on one core | 4 to 11 ms | 21 ms with 20,000 accounts, and 15 ms otherwise |

**Plain transfers miss the target of 5% in the ledger alone.** `BenchmarkReservations/plain` with `-queued-payments 100000`, on 63,000 accounts, beside a run without any: 5.8 to 7.1 µs against 5.0 to 6.2 µs in eight pairs, or about 0.9 µs more.
The profiles' difference is the garbage collector (5 points), the larger checkpoint states (3.6), the wake balances (1.3), and cache misses everywhere. Reading wake balances only for credits took that part from 0.51 to 0.40 s of a run;
the pages without pointers gained nothing measurable. The live heap is 90 to 130 MiB with the queues, and 70 to 115 MiB without.
A whole validator at 8,000 transfers/s took 21.5 to 29.7 µs for a transfer without the queues, and 21.7 to 27.0 µs with them on 400 accounts, in four runs each. So 0.9 µs is about 4% of that, and below the noise.
[reservations.md](reservations.md#measurements) has later figures and profiles.

## Wrong guesses

- **Reading one payment of every payer in each turn** let deep queues use the limit before the search had gone round a cycle of 60. A new payer now catches up first.
- **Each firm's summary by its own lookup** cost 0.6 ms in every block without any pending transfer. It is one listing.
- **The check of revoked keys can pass the same tombstones in every block.** A listing that passes 32,768 now starts a full merge, which also covers releases and the API's lists.
- **The seeded model caught 18 of 25 mutations,** and single tests six more. The choice of the unordered payment to leave out has its own test now.

- **One firm could stop the offsetting of all others.** Its 128 ready accounts and their payees filled the 256 payers in the first turn, so a cycle of five other firms never settled. Turns and payers are now shared among firms.
  With 20,000 accounts, the benchmark's median was 12 to 14 ms before, 24 ms without any limit on payers, and 16 ms with an equal share for each firm; two alternating runs each. The other workloads have at most one account for each firm.
- **An examination replaced the wake balance of a payer that it had not read** by the highest one, so a sufficient credit then settled nothing until the sweep. A payer now keeps the lower one.
- **A failed read of a queue's length was ignored,** so that validator let a payment pass its queue. A test now fails each read of the model's blocks in turn.

## Known weak points

- A block takes 128 ready accounts. A firm that queues on 63,000 accounts at once delays its own settlements by up to 500 blocks, and its sweep takes 1,000 turns. Empty queues leave the sweep list as slowly.
- The 1,024 payments are shared among firms, so busy ones make the examination of the others shallower. A firm that knows another's accounts with queues can direct that firm's share to them. Deep urgent queues can stay in a gridlock until their deadlines.
- A block full of pending transfers takes more memory than one of plain transfers, which the documented bound assumes.
