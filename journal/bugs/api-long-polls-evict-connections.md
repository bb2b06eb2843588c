# Long polls within the limits lost their connections

- **Found by** a model's reading.
- **Symptom.** Four firms with 8,192 long polls each lost 123 connections in 25 s, with about 26,000 requests on them.
- **Cause.** Each firm's limit is 270 MiB of charges, and eviction was the pool's only answer to a shortage. All limits together cannot fit: a waiting stream
  costs 27 KiB of resident memory, so 60 firms would need 13 GB. Also, a request that was cancelled before its handler made later ones cost 160 KiB at their end,
  and a wave of those could evict another firm. That part showed in a unit test, and not on real processes.
- **Fix.** The pool has 1.25 GiB. Above 85%, which is just over four firms' limits, it is shared max-min fairly: the largest firms get `rate_limited`, and a smaller firm's long poll ends
  the largest one's oldest early. Above 88% their input is paused, because eight firms still lost 7 connections to refusals that were not yet written. Only a header block of over 192 bytes is
  charged as unmeasured: shorter ones held at most 21 KiB. The exception was a redirect of a long path, at 84 KiB, so a path and query now have at most 1 KiB.
- **Rejected.** A guaranteed number of requests for each firm, plus a shared pool: three faulty firms would hold an honest one to about 128 requests.
- **Result.** Four firms: no refusal and no eviction, at 876 MiB. Eight firms: no eviction, at up to 1,141 MiB.
- **Cost.** 256 MiB more in the worst case. A wait can end before `wait_ms`.
- **Tests.** `api/wait_sharing_test.go`.
