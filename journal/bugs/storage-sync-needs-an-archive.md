# With every archive down, an empty validator could not sync

- **Found by** a model's reading, and shown on four real validators.
- **How it showed.** After one change of stake, and with all archives unreachable, an empty validator had no height after 60 s.
- **Cause.** A sync verifies each block after which the snapshot changed. Peers read those from their archives. Receipts need the same blocks.
- **Fix.** Before it frees the log, the worker copies these blocks to `index/handoff-*`. After a sync or an upgrade it takes them from the archive. A copy is used only if it has the hash in the block table.
  A model's reading then found that a validator that synced during the outage had no copies, and so gave no receipts. While its archive is unreachable, it now takes them from peers.
- **Cost.** One small file for each change of the snapshot.
- **Tests.** `TestHandoffsAreServedWhileTheArchiveIsDown`, `TestValidatorThatSyncsDuringAnArchiveOutageFetchesTheHandoffs`.
- **Second find.** A model tester showed that the handoffs came from peers only while the validator's own archive was down. Otherwise they waited for their whole segment, and so for a peer's archive.
  Every step now fetches those that the archive has not given. Test: `TestValidatorFetchesTheHandoffsWhileOnlyThePeersArchivesAreDown`.
