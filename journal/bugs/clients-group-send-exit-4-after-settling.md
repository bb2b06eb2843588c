# Exit status 4 for a group that had settled

A model tester found it. In `clients-group-send-exit-4-after-settling`, the repeated command met an untrusted certificate, and reported each leg as refused.

**Cause.** Only retryable codes counted as "no validator looked the IDs up".

**Fix.** A refusal of the connection or key gives 5 for a group, for a transfer with `--id`, and for a file whose earlier run may be in flight.

**Cost.** Such a configuration error has exit status 5 instead of 4; the message names it.

**Tests.** `TestRefusedConnectionDoesNotDenyAnEarlierPayment`.
