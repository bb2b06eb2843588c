# An approved leg was `expired`, and then settled

- **Found by** a model tester, in `files-approved-leg-expired-then-settles`.
- **How it showed.** A firm's group expired. It approved the same legs with a later expiry, and its `GetTransfer` said `expired` until the other firm sent the group.
- **Cause.** `ApproveGroup` signed an expiry without recording it.
- **Fix.** It records the expiry for each of the firm's legs, like any signature.
- **Cost.** A `Send` under a leg's ID reports `expired` only after the approval's expiry.
- **Test.** `TestApprovedLegIsNotExpiredWhileItsApprovalIsValid`.
