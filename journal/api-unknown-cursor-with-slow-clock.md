# A slow clock made a valid cursor unknown, and refusals lacked their delay

A model tester found both by reading.

**Cursor.** `unknown_cursor` is final, so it needs a block that was proposed after the request. With a slow clock, every block looked like one. The request's time is now
at least the head's timestamp plus its age. A proposer that dates its block ahead can still cause it, at a validator that is two blocks behind and does not know.
Cost: the final answer can take a block longer. Test: `TestSlowClockDoesNotMakeACursorUnknown`.

**Delay.** Only an allowance and the worker queue set `retry_after_ms`. Every `overloaded` and `rate_limited` now has it; the default is the second that
`Retry-After` already stated. Test: `TestEveryRouteHasAnAnswerAtTheLimitOfRequests`.
