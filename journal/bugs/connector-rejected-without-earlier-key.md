# A connector without an earlier key reported a replaced rejection

Found by a model tester. Script: `connector-rejected-without-earlier-key`.

**Symptom.** A message got `AM04`, and settled as a resubmission. A connector that had only the firm's newer encryption key answered `GET /v1/payments/UETR` with `rejected`.

**Cause.** A reference that could not be decrypted was taken for a JSON payment's, which has no later attempts.

**Fix.** Such a rejection is followed to its latest attempt. If its marker shows that it is a resubmission itself, the first ID is unknown, and the answer is status 503.
The reference index also omitted such payments for good. It is now rebuilt when a key is added.
A return or status request also matched such a payment whatever `MsgId` or `EndToEndId` it stated. An identifier that cannot be compared now gives `PDNG`.

**Cost.** At such a connector, the status of a JSON payment with insufficient funds also waits for a marker.

**Limit.** Until it has the key, a connector cannot compare the dates and agents of those payments.

**Tests.** `TestConnectorWithoutAnEarlierKeyReportsNoReplacedRejection`, `TestIndexIsRebuiltOnceAnEarlierKeyArrives`, `TestReferenceThatCannotBeDecryptedIsNoMatch`.
