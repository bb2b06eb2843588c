# The Go client took an archived retry for a failed validator

**Found by** a model tester, as a part of `instant-archived-retry-blocks-payments`. In an archive outage, a retry of an archived ID paused every other payment, and ended as `refused` although it had settled.

**Cause.** Its answer is `unavailable`, like that of a validator that accepts nothing. **Fix.** An outcome with `archived` pauses nothing and undoes no attempt. Its transaction is repeated with a delay, at the next validator, and stays unknown meanwhile.

**Cost.** None. **Test.** `TestArchivedRetryIsUnknownAndDelaysNoOtherCall`.
