# The run that lost the marker left its record

A model tester found it. In `clients-simultaneous-runs-mix-records`, two versions started together. The loser's repetition trusted its own record, and paid an edited key again.

**Cause.** The record was written before the marker decided which run may pay, and was trusted although the last marker had another version.

**Fix.** It is written after the marker. A record that does not cover the last marker confirms no row.

**Cost.** A record that cannot be written now ends the run after its marker, with exit status 5.

**Tests.** `TestRunThatLosesTheMarkerDoesNotTrustItsOwnRecord`.
