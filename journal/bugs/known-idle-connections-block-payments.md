# Connections without a token blocked all payments

Found by a model tester. Script: `known-idle-connections-block-payments`.

**Symptom.** 17,000 idle connections, or unread responses, filled the budget, and callers with a token were refused.

**Cause.** Connections and HTTP/2 streams held the one budget from their first byte, until their timeouts.

**Fix.** Each connection has its own part of the budget, with its streams. Until it has shown a token it holds at most 2 MiB, and is closed when others need the memory: the oldest first, and that of the same host if the host has more than its share. A small separate pool was rejected, because a burst of real callers would evict itself.

**Cost.** While the budget is full, a connection may be closed before its first request.

**Test.** `TestConnectionsWithoutATokenDoNotBlockACaller`, `TestUnreadResponsesOfOneHostEvictOnlyItsOwnConnections`.
