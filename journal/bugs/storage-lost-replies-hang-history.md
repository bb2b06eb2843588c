# Four lost replies stopped all downloads of old blocks until a restart

- **Found by** a model tester, in `storage-lost-replies-hang-history`, and twice in the recovery after lost disks.
- **How it showed.** A validator voted, but its history worker waited for ever for one block. It archived and repaired nothing, and logged nothing.
- **Cause.** A flow bounds the concurrent retries of its refused fetches. A retry without a reply stays as a silent download, in case the reply is late, and it kept counting.
  Four of them used up the bound, and only a further attempt removes one. A turn without a peer to ask did not count against `MaxAttempts` either, if the fetch had a silent download.
  The flows of pending batches and of checkpoints have the same code.
- **Fix.** A download leaves `retryCount` when it becomes silent. A turn without a peer counts as an attempt unless a download is active, so every bounded fetch ends.
- **Cost.** A late reply can put a flow above its bound of retries. The congestion window and the refusal budgets still apply.
- **Tests.** `TestRefusedFetchesContinueAfterTheirRetriesGetNoReply` and `TestBoundedFetchWithASilentDownloadFailsIfNoPeerMayBeAsked`.
