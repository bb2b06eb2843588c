# The manual called UUID keys case-sensitive

Found by a model tester. Script: `connector-uuid-key-case`.

**Symptom.** Two keys that were one UUID in different cases were one payment.

**Cause.** A UUID key is the transfer ID. Released IDs depend on that, and RFC 9562 makes UUIDs case-insensitive on input.

**Fix.** The manual and the OpenAPI description say so.

**Cost.** None.

**Test.** `TestUUIDKeyIsCaseInsensitive`.
