# Markers for payment batches, and encrypted references

## Problem

At ec07d0b, three inputs gave a wrong payment. Each failed as a test first.

| Input | Result |
| --- | --- |
| Next month's payroll under the same name and keys, with one new employee | Only the new employee was paid, with exit status 0 |
| One file under `payroll2`, `Payroll2` and `"payroll2 "` | Paid three times |
| An edited file without `id`, after its record was lost, while the first run was in flight; or with its `id` column removed | Paid twice |

They have one cause: the ledger knew rows, and nothing knew the batch except a local file.

## Options

| Option | Verdict |
| --- | --- |
| Normalize the name | Changes the IDs of a started batch, which is then paid again |
| Accept only lowercase names | Breaks `$(date +%b)`, and its advice leads the owner of a started `Payroll` to `payroll`. Solves one input |
| Look the rows up under other spellings | Cannot list all. Kept for runs without a marker: three forms of three words, four paddings, eight rows |
| Confirm each first use of a record directory | A container passes the confirmation always, and so loses the protection. Does not see rows in flight |
| Search the whole feed | Unbounded, and blind to keys and to rows in flight |
| A marker in the ledger for each run | Built |

[payment-file-ids.md](payment-file-ids.md) rejected markers because a payment key had no entry that is sure to be queued and sure
to move no money. `Prefer: certification` now gives one. Its other objections stand: a marker costs a block, and earlier runs have none, so
the record and the feed search stay. A return of itself was considered as the marker; it needs a false proof and valid accounts.

The first design hashed the references into the marker. For a one-row file, any firm could then have confirmed a guessed reference, so the
digest covers only public fields. Sending the marker during the lookups would save about a second, but a file that the checks then refuse
would look unchanged to the next run.

A file of UUIDs without a name has no marker: a rerun from another machine must stay automatic, and programs that reconcile rejections
should not see entries that they did not send. With payment dates it has a local record, and a row that was paid before its date is refused.

## Final answers

| Place | Before | Now |
| --- | --- | --- |
| A rejected row whose retry is in flight | `rejected`, exit status 4 | `pending`, 5 |
| An expired row, or an expired transfer with `--id` | Exit status 4, although another run may hold a later expiry | 5 |
| `id_conflict` while sending | `refused`, although the other run may have paid the row under another ID | The decrypted content decides; otherwise `pending` |
| An unknown account | `refused` or `rejected`, by the row's neighbors | Always the certified rejection |

## Encryption

A ciphertext differs in each run, so a retry is recognized by decrypting the certified transfer. Deriving the data key from the payment key
would make the bytes repeat, but is a new construction and fails after a rotation. Falling back to plaintext when a firm has no key was
rejected: the default would then leak, silently. An envelope adds 199 bytes to a row.

## A million rows

`BenchmarkPaymentFile`, on a shared 32-core host at load averages of 12 to 85, one run each, so differences under 2 s are noise.

| Step | No `id` | Keys | UUIDs |
| --- | --- | --- | --- |
| ec07d0b, plaintext | 20.4 s | | |
| Lookup route, marker and encryption | 19.6 s | | |
| Rows allocated from the file's size; results written on all cores | | 22.1 s | |
| Rows parsed on all cores; one lane for each of four validators, and a first window of 245,760 rows | 15.1 s | 19.1 s | 10.8 s |
| The same on the new data plane | 16.6 s | 14.8 s, 14.6 s | 12.8 s |
| Repeated IDs found in eight tables; 16 lookups at once, those of other headers beside the file's own | 12.2 s | 11.8 s | 8.7 s |

One validator lets 262,144 transfers of a firm wait, so one lane gave blocks of at most 196,608 rows, and the slow start cost two more rounds.
The wrong guess was that lookups mattered most: the route saved CPU time, and less than a second.

The last row ran at a load average of 12, which explains part of its gain. With keys, it cut the time before the marker from 5.2 s to 2.5 s.
The other firms' p99 was 2.8 s with one lane, and is 3.0 to 3.6 s with four, which also use those firms' validators in this benchmark. The
worst run had the largest block, of 595,000 rows. That a block's size is the cause was not confirmed by a profile.
