# Two firms' reads within their limits delayed consensus

- **Found by** a model, in a load test of the bound on handshakes.
- **Symptom.** Two of eight firms each sent 16,384 parallel balance reads, about 7,000 a second. A validator with 2 cores on a busy host fell 5 blocks behind, and another firm's request took 4 s.
- **Cause.** net/http starts a goroutine for each request as fast as they arrive. Thousands were runnable, and each step of consensus waited behind all of them.
- **Fix.** Before net/http gets a member's request, or as much of small frames, the reader passes through the scheduler's run queue. Four of a firm's connections do so at a time, shared equally among its hosts.
  The backlog then stays in the firm's sockets. No rate is assumed: on an idle validator the pass takes microseconds.
- **Result.** No block behind, 0.04 s for the other firm, and 7,900 reads a second for each of the two. With 8,192 long polls from each of eight firms, the lag fell from 8 blocks to 0.
- **Cost.** While other work occupies every core, a firm's requests enter more slowly.
- **Test.** `TestRequestsOfOneFirmWaitForItsOwnTurns`.
