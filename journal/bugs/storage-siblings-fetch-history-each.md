# Each validator of a firm fetched the whole history

Scripts: `storage-siblings-fetch-history-each`.

- **Found by** a model tester.
- **How it showed.** Four validators with one empty archive fetched about three copies from other firms.
- **Cause.** All took the segments in one order, so none found a segment uploaded.
- **Fix.** With an archive, each takes a random one of the 256 newest unchecked segments.
- **Cost.** The order is only roughly newest first. Each still fetches the blocks above its floor.
- **Tests.** `TestValidatorsThatFillOneArchiveFetchEachBlockAboutOnce`. On its short history the script measured 1.7 copies, from 3.1.
