# A sync discarded unarchived history

Scripts: `storage-sync-discards-unarchived-history`.

- **Found by** a model tester.
- **How it showed.** During an archive outage, validators were down in turn for 22 minutes. Settled history was then unavailable on all of them for good.
- **Cause.** An import raised the floor over the validator's own blocks, freed their rows at once, and served nothing below the floor from its log.
- **Fix.** The invariant is in `floor.go`: a block's log records and rows are freed only once its segment has been compared with them, and are served until then.
  `index/retained` lists the heights below the floor whose rows the index still has. Reads use them, and the log is kept for every unchecked block. An import first moves the restart point to the
  end of the log, or up to 128 blocks would lose their rows. Where 6024621 or an index rebuild has already dropped the rows, and no peer has them, `rowReplay` executes the history from genesis in `replay/`.
  A replay alone would have needed no list, but takes days on a long history, and every sync with an archive would have depended on it. The list is a file of its own, so the storage version stays 3.
- **Cost.** A sync opens the directory once more. The disk keeps the old blocks until the archive has them. A replay takes a core, and up to the disk space of a validator with an archive.
- **Tests.** `TestSyncDuringAnArchiveOutageKeepsServingOwnBlocks`, `TestRowsThatNoValidatorHasAreDerivedFromTheLog`, `TestRowReplayContinuesAfterAPowerLoss` and `TestInterleavedFaultsLoseNoBlock`.
  The last interleaves syncs, outages, losses, restores and restarts of four validators; `-history-seeds` sets its length. On 6024621, 18 of the first 30 seeds fail; now 100 of 100 pass.
  The first replay stopped after each segment until the next one's download had failed, which on real processes healed one segment in about 15 s: `TestReplayDoesNotWaitForAFailedDownloadOfEachSegment`.
