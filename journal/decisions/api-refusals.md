# Which refusals are definite

## Problem

An unknown account or a wrong currency must get a specific error and change nothing. But the validator that says so may
lag, and an earlier copy of the same bytes may be queued elsewhere. A client that takes such a refusal as final and
sends a replacement under a new ID pays twice.

## Options

These were compared by argument, not by measurement.

| Option | Consequence |
| --- | --- |
| Check no state on arrival | Every answer is certified, but a typing error takes a position, uses up the ID and waits a round. A corrected row of a payment file then gets `id_conflict`. |
| Refuse on arrival, and call it final | Wrong after a lost response: the account is opened, and the first copy settles. |
| Refuse on arrival, and let the client decide | The server says only that this request queued nothing. The client counts the attempts for each ID that may have been accepted, and believes a refusal only at zero. Otherwise it resends until a position or expiry. |

The third is built. It needs the server to check in this order: existing result, expiry, then key and accounts. With the
key first, a retry after a revocation would hide a settled result, and an unsure client would never get `expired`.

## Details that the first version had wrong

- A deadline always gave "outcome unknown", even when every connection was refused. That is now a refusal.
- The count of attempts lived only in the client's table, whose entry a concurrent call for the same ID deletes when it
  learns the position. Each call now keeps its own count as well.
- `transfer send --id` reported "refused" when no validator was reachable, although an earlier run may have paid. It now
  reports an unknown outcome.

## Other firms' accounts

A refusal leaves no trace, so `unknown_credit_account` on arrival would let a firm enumerate another's accounts unseen.
For a member, those accounts are left to execution, where a probe takes a position under the firm's signature.

## Check

Each rule was removed in turn, and a test failed each time.

| Mutation | Failing test |
| --- | --- |
| Believe a refusal after an unknown attempt | `TestSendAcceptsOnlyDefiniteOutcomes` |
| Compare with this transaction's expiry, not the latest signed | `TestExpiredNeedsTheLatestSignedExpiry` |
| Expire at a timestamp equal to the expiry | `TestOutcomesStreamAsTheirBlocksCommit` |
| Ignore the content hash | `TestRetryReturnsFirstResultAfterFundingExpiryAndRevocation` |
| No read gate; no gate on absence | `TestReadGateHidesHeadBalancesAndAbsence` |
| Any member reads any firm | `TestFirmLearnsNothingAboutAnotherFirm` |
| Any key role authenticates | `TestOnlyPublicRoutesWorkWithoutAnAccessKey` |
