# A stalled statement or report hung its reader

- **Found by** a model's reading.
- **How it showed.** A response that stopped after its header blocked `account statement`, `firm report` or a payment file's search until the context ended, and those commands have no default timeout. HTTP/2 pings detect a paused process, but not a blocked handler, a proxy that answers them, or a program's own HTTP/1 client.
- **Cause.** `read.attempt` stopped its timer at the header of a streamed response.
- **Fix.** The timer runs during each read of the body, for 30 s, and the next validator then continues. It does not run while the consumer is slow. Every other read of the Go client (feed, blocks, export) and each request of the TypeScript client already had a limit for the whole response.
- **Cost.** A response that is silent for 30 s is requested again.
- **Test.** `TestStalledStreamContinuesAtTheNextValidator`.
