# New block limits did not show as pending

Script: `api-pending-block-limits-hidden`. A model tester found it. After `set_block_limits`, `firm list` and `status` showed no pending change, because
`ListPendingChanges` compared only snapshots. It now lists the limits of later epochs too, so `pending_changes` has one more `type`. Test: `TestBlockLimitsArePendingUntilTheirEpoch`.
