# `node init` on the launch day skipped the empty-disk rule

- **Found by** a model's reading of the documents and the journal.
- **How it showed.** A host that was rebuilt on that day, from keys without the marker, completed a quorum although it had lost its votes.
- **Cause.** The date and the marker cannot tell it from a first start.
- **Fix.** Such a directory's claim holds only for the first round. If it has no vote record and its restart procedure finds a certified block, it counts as empty. A host that is rebuilt before the first block still counts as an old disk: nothing can show that it has voted.
- **Cost.** A validator that starts late at the launch votes only after the others have certified one more block.
- **Tests.** `TestHostThatIsInitializedAfterTheLaunchCountsAsEmpty`.
