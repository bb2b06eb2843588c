# Peers and clients took each other's archive reads

- **Found by** a model's reading.
- **How it showed.** With a slow archive, 256 reads of peers made every archived read of a client `unavailable`, and the reverse.
- **Cause.** Both had one limit of reads, one limit of requests in flight, and one pause after a timeout, which the uploads' verification shared too.
- **Fix.** Clients, peers and the validator's own work are each an `archive.ReadClass` with its own limits and pause.
- **Cost.** Up to 112 requests in flight instead of 64. Peers get at most 32.
- **Test.** `TestPeersAndClientsDoNotTakeEachOthersArchiveReads`.
