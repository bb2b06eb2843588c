# An archived retry held up the new payments of its request

Found by a model while it fixed `instant-archived-retry-blocks-payments`, whose script sends each payment alone.

**Symptom.** In an archive outage, a batch of one archived retry and 600 new payments from one account settled nothing within 10 s.

**Cause.** The lookup of the decided payments and that of a chain's predecessors both waited for the archive. The later transactions then waited for the retry's outcome.

**Fix.** After 4 s without the archive, the connector asks for each ID with `Prefer: recent`. An archived one has a position, so it needs no order, and is sent apart.

**Rejected option.** Answering those as `pending` would never complete a large retry whose archive is only slow.

**Cost.** Such a request waits those 4 s, and makes one lookup for each payment.

**Test.** `TestArchivedRetryDelaysNoNewPaymentOfItsRequest`.
