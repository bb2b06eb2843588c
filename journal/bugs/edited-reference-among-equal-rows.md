# An edit of references did not wait for rows in flight

A model found it by reading; it has no script. Rows with equal accounts and amount get their IDs in the order of their references. After an edit of one reference, a run without the record
gave a row another row's ID while the first run was in flight, so one invoice could be paid twice and another not at all.

**Cause.** Markers are public, so they covered no reference, and the file counted as unchanged.

**Fix.** A marker has a digest of those references. It is the hash of a signature by the payment key, so another firm cannot test guesses against it. A run waits for markers with
another digest, and does not share a batch with them. A plain hash was rejected because invoice numbers are easy to guess, and waiting for every file with equal rows because it delays unchanged ones.

**Cost.** One signature, and one more field in the marker, which 6024621 ignores. Under another payment key an unchanged file waits for one expiry. A marker of 6024621 has no digest, so its run is not covered.

**Tests.** `TestEditedReferenceAmongEqualRowsWaitsForRowsInFlight`, `TestSuspendedRunStopsAfterAnEditOfReferences`.
