# The Go client spreads a high rate

**Problem.** In `national-2000` one firm sends 9,000 transfers/s. Its gateways had about 0.1 of a core left after following the ledger, and nearly all unresolved transfers were that firm's.
The client sent everything to its first validator until that was late, however many it had.

**Rule.** The client uses one validator for each 512 KiB/s, and rotates whole requests among them. Each then gets at least 224 KiB/s, above the 128 to 213 KiB/s from which it cuts its own batches.
It omits a validator whose delay clearly exceeds the median of the fastest ones that it needs.

| Option | Why not; by reasoning, none was built |
| --- | --- |
| Fill the first validator, then the next | The last one gets a remainder that it must forward, and that hop makes the p99 |
| Always rotate among all | Every small firm would forward, or cut small batches |
| Divide each request among the validators | A signature costs more in a small call, and a whole request is cut as a batch at once |
| Compare with the lowest delay | Among 33 noisy hosts, one would often get the whole load |
| Use the fallbacks too | They belong to other firms, and each outcome needs a proof |

**The scenarios do not show it.** `ingress: gateway` means two validators for each firm, and the lab already divided the load evenly between them. That stays. The new value `firm` gives the client
all of its firm's validators, as docs/api.md advises. In `TestValidatorCountFollowsTheRate`, 800, 1,600 and 5,000 transfers/s use 1, 2 and 5 of 12 validators.
