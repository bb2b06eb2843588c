# Orphaned batches kept their space

- **Found by** a model's reading of the documents and the journal.
- **How it showed.** A batch that was pending at a crash stayed on the disk if the next start was interrupted or found a damaged block.
- **Cause.** That start wrote restart points beyond the batch, and forgot it.
- **Fix.** Each restart point lists the candidates that are not released yet, and each applied block removes its own.
- **Cost.** After such a start, `index/pending` is larger until the next one.
- **Tests.** `TestOrphanIsReleasedAfterAnInterruptedStart`, `TestOrphanIsReleasedAfterAStartThatFoundADamagedBlock`.
