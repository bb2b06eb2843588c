# A history proof showed a restored validator's old head

Scripts: `api-history-proof-shows-lower-head`, `core-history-proof-skips-read-fence`, `storage-history-proof-shorter-head`. Three model testers found it.

**Symptom.** A validator that had shown height 30 and was restored from a backup answered with `checkpoint_height` 4.

**Cause.** The route counts as immutable data, but `checkpoint` defaults to the head.

**Fix.** Without `checkpoint` it obeys the read fence, and carries the stale mark.

**Cost.** That request gets `catching_up` after a start, like the status.

**Tests.** `TestHistoryProofOfTheHeadIsMarkedStale`. `TestNoRouteShowsTheHeadOrAnAbsenceBeforeTheReadFence` requires of every route that a new block changes no answer behind the fence.
