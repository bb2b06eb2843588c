# The connector's descriptors, daily limits and audit file

**Descriptors.** With `RLIMIT_NOFILE` at 1,024, 1,100 idle connections without a token kept the token file from being read, and a revoked token paid. Connections were bounded only by memory.
They now also count against the limit less a reserve, with the same eviction. Halving the limit, as the validator does, would not cover the 40 connections to each of many validators.
A file can be unreadable for other causes, so after 15 s of failed or blocked reads no token works, except for the metrics that raise the alert. Stopping at the first failure would let an editor's
delete-and-write stop payments for 10 s.

**Daily limits.** Each connector counted the whole `daily_limit`. Counting from the ledger cannot be exact: a transfer does not name its token, and payments in flight at a connector that is cut off are
invisible. So the operator states `--connector-count`, and each connector allows its share. It has no default, because 1 is the unsafe value. It is a flag and no option of the token file, which a connector
of the previous release would refuse. The cost is that a firm with an idle standby can use half of its limit.

**Audit file.** After a short write, the next write began at the old offset. It replaced bytes that a log shipper had read, and ended before the file's end. Truncating would make a shipper read the file again,
and ending the cut line would leave invalid JSON. The begun lines are now written again, unchanged, before any other; that also makes their pages dirty again after a failed sync.
Denied lines have a rate for each token, at most 2,440 on a day without restarts, and carry the count of those omitted. Lines of accepted payments have no rate: each must precede a signature.
