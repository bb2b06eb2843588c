# A paid batch was paid again under new UUIDs

A model tester found it. In `clients-new-uuids-pay-batch-again`, a batch was exported again with new UUIDs and run without its record. Every row was paid twice, with exit status 0.

**Cause.** `reconcile` dropped the markers if a file of UUIDs had no certified row.

**Fix.** The markers always count, so the rows need `--new-rows`, and wait for the earlier run.

**Cost.** A program that reuses one name for different files of UUIDs must change the name, as it already had to with a record.

**Tests.** `TestNewUUIDsUnderAPaidNameNeedConfirmation`.
