# The console showed a marker as a payment

Found by a model tester. Script: `api-console-shows-marker-as-payment`.

**Symptom.** The key of an expired group's leg gave a payment of 1 XXX with `unknown_debit_account`, and a hint at a later attempt. The connector answered `group_expired`.

**Cause.** A [marker takes the leg's ID](connector-expired-group-then-settles.md), and only the connector decoded it.

**Fix.** The lookup labels every marker, without its accounts and amount. One for an expired leg is `refused: group_expired`, with the leg's debit account.

**Cost.** None.

**Test.** "shows the leg of an expired group as the connector does", in `typescript/test/browser/answers.test.ts`.
