# A statement violated its schema

Found by a model tester. Script: `connector-statement-amount-exceeds-schema`.

**Symptom.** A balance of 19 digits gave a camt.053 that a validating importer rejects.

**Cause.** The ledger's amounts have up to 19 digits, and those of ISO 20022 have 18.

**Fix.** Such a statement gets status 400, which names the command that can read it.

**Cost.** That period has no camt.053.

**Test.** `TestBalanceBeyondTheSchemaIsRefusedByName`.
