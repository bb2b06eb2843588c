# Sharing the sending rate between channels

**Problem.** The first transport gave strict priority to consensus, then data, then fetch. In a run of
`jitter-64.json` on 8 machines the data plane overloaded, and the ledger halted: validators received 31 GB on the
data channel and 5.7 MB on the fetch channel, and fetched 3 batches in all. The batches that a proposal listed
could not be pulled, so no round finished and the overload never ended.

**Choice.** Consensus keeps strict priority. Data and fetch take turns by bytes while both have a backlog, and data
that has waited 500 ms is dropped (it was 2 s). `TestDataOverloadNeitherStarvesFetchNorBuildsALongBacklog` offers
more than the whole rate on both, and requires equal shares within 20%.

**Not solved here.** In that run validators sent 119 GB and received 32 GB, so the path lost most packets at a rate
that the pacer allowed. The pacer's rate is fixed (`Config.SendBytesPerSecond`) and gets no loss feedback; only
catch-up backs off on loss. Priority does not protect a packet once it has left the host.
