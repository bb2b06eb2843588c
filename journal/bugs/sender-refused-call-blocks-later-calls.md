# A refused call blocked or delayed later calls

**Found by** a model tester, with `sender-refused-send-delays-later-sends`. While the firm's transfers got `rate_limited`, a key's revocation was never sent, and a settled ID timed out as `refused`.
Moving a refused call to the back of the queue cured the first case, but in an overload it put the oldest transfers last.

**Cause.** Refused and unsent transactions shared one queue and a window of one transaction. The bundler took a refused bundle for a backlog, and signed nothing. Deferred transfers took the window before either.

**Fix.** Refused transactions have their own queue, oldest call first (`retry_queue.go`). Beyond the window, each request has room for an unsent transaction and, after a refusal, for the retry of another call in rotation.
That room doubles while the validator accepts what follows a refusal. A request of deferred transfers has it too.

**Rejected.** With room for only one unsent transaction, one call that is always refused limits all others to one a second, and blocks each that was refused once.
Sending every new call at once would let the refused work grow with the offered load.

**Cost.** A request during a refusal has up to three transactions instead of one. A new call still waits a pause, about a second, for each earlier unsent call that is refused.

**Tests.** `client/refused_call_test.go`.
