# Refusals of a full queue lacked `retry_after_ms`

A model tester found it by reading. Only an allowance and the worker queue set the field. Every `overloaded` and `rate_limited` now has it. The default is the second
that `Retry-After` already stated, so no client waits longer. Test: `TestEveryRouteHasAnAnswerAtTheLimitOfRequests`.
