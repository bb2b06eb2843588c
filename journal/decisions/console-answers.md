# Wrong answers of the console

A model tester found these in a browser, on 6024621. They have no script. Each has a test in `typescript/test/browser/answers.test.ts`.
Those tests stop the page's clock and remove its request timeout, so each waits for a state that only a correct page reaches, however slow the host is.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A UETR that settled with `?resubmission=1` was "rejected: insufficient_funds" | Only the first attempt's ID was read | `search.js` follows the attempts as the connector's `readLatestAttempt` does, with its marker, and from a position too | "latest attempt of a resubmitted message" |
| The same for a row that `--retry-rejected` paid; found by reading | The same | It also follows `DeriveRetryID` | "latest attempt of a payment file's row" |
| A `TxId` or `RtrId` was "Not found" | Only the JSON key's ID was derived | All three are. The page lists the references that it cannot search | "finds a TxId and an RtrId" |
| "Not found" stayed after the payment had settled | A 404 was final, even a stale one, and its height was taken from another response | The search repeats for each block. It states the lowest height of its 404s, and their stale mark | "repeats a lookup" |
| The key `34-0` showed a position without saying so | No match named its reading | "Matched as" does, and the search for the key goes on | "read a key as a position" |
| The tables had future stake, and lacked a removed validator that still votes | `/v1/registry` and `/v1/versions` describe the latest decided snapshot | The tables use the next block's snapshot, and the diagnosis's new `unreachable_validators`, so they share the banner's source | "stake and validators of the next block" |
| 10,700 entries/s for a backlog of 3,350 | Two blocks after a halt were 313 ms apart | A step lasts at least a second | "no rate above the backlog" |
| "At risk" at 57%; "Pending transfers" seemed global | Wording | The state "No quorum reachable"; "Pending at this validator" | "lost quorum" |
| A pending lookup, and a hidden tab's title, looked current for 10 s | Only a finished request rendered them | A timer does | "fades a pending lookup", "hidden tab's title" |
| A suspension took 28 s to show | The registry was read every 30 s, and faded by another route's age | Each poll asks for a proposal after the registry's height. The tables fade by all their sources | "shows a suspension" |
| "Looking up" never ended after a restart during a halt | The lookup waited silently for a status | It shows the validator's refusal, and starts when it can | "why it cannot search" |

**Cost.** A key that is no UUID takes three reads for each firm instead of one, and again for each block while it is shown without a settled match.
The page reads the genesis once and a snapshot each epoch, and the registry only after a proposal. `/v1/diagnosis` has one more field.

**Not possible in a page.** A resubmission's ID is a digest of the first ID, which only the encrypted message states. So the ID or position of attempt 1 or 2 does not lead to
the next attempt, and the page says so beside each rejection.
