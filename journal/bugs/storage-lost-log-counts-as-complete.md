# The missing height was 0 while the log lacked blocks

- **Found by** a model tester.
- **How it showed.** A validator started without an old file of its log. The metric that the lost-disk procedure waits for was 0, while those blocks were `unavailable`.
- **Cause.** It counted neither known damage nor a file that the scrub had not reached.
- **Fix.** It counts listed damage. Each start first compares the block table with the log's files, and the metric is above 0 until then. Damage inside a file counts once the scrub or a read finds it.
  A model's reading found that a truncated file escaped that comparison. It now also reads the records in the last 512 KiB of each file, and beyond its end.
- **Cost.** Each start reads 128 bytes for each block above the floor, and about 512 KiB and nine block records for each file of 256 MiB, in the background.
- **Tests.** `TestLostLogFileCountsAsMissingHistoryBeforeTheScrubReachesIt`, `TestTruncatedLogFileCountsAsMissingHistoryBeforeTheScrubReachesIt`.
