# Concurrent requests to S3

**Problem.** An upload and its read-back each had one request in flight. S3 serves about 90 MB/s for each request, so the archive fell behind a ledger of 60 MB/s.

`BenchmarkS3UploadAndReadBack`, 256 MiB against a mock, one run each on 4 cores of a busy host:

| First-byte latency | Before | 4 parts and up to 8 ranges in flight |
| --- | --- | --- |
| 0 ms | 33 MB/s | 135 MB/s |
| 30 ms | 27 MB/s | 125 MB/s |
| 100 ms | 17 MB/s | 76 MB/s |

A trial patch always read 8 ranges ahead. A request may take 3 s plus 1 s for each MiB, so on a shared link under 4.6 MiB/s those would all time out.
The read-ahead therefore starts at one range, and grows only while reads take under a second.

**Host.** Turning off the library's dual-stack default still left the bucket in the host name, which an allowlist of `s3_url`'s host refuses. Requests now use the path style.

**Credentials.** The library refreshes under a lock, and discards valid credentials if that fails. Keeping the old value alone would still block every request for the 30 s of a hung
`credential_process`, so the refresh runs in the background.
