# A settled ID could be reported as expired

- **Found by** a model tester's reading. Only a unit test has shown it.
- **How it showed.** One call learned an ID's position, and a concurrent one then returned `ErrOutcomeUnknown`. A `not_found` that was already on its way counted as `expired`.
- **Cause.** The second call stored the ID again, with an expiry of 0.
- **Fix.** An ID without an expiry has not expired.
- **Cost.** None.
- **Test.** `TestUnknownOutcomeAfterAnotherCallsPositionIsNotExpired`.
