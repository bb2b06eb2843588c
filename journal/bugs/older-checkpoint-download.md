# A current validator left consensus for an older checkpoint

- **Found by** a model tester, as a lead.
- **How it showed.** A validator caught up while it waited for a manifest, and then stopped to load it.
- **Cause.** The lead was compared only before the requests.
- **Fix.** The heights are compared again after them.
- **Cost.** None.
- **Tests.** `TestValidatorThatCatchesUpDuringItsSearchLoadsNoCheckpoint`.
