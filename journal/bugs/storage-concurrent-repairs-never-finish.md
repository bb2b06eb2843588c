# Validators that repaired one segment aborted each other

- **Found by** a model tester, as a regression of 08d1fdc.
- **How it showed.** Four validators shared a slow S3 archive, and began to repair a truncated 17 MB segment 20 s apart. After 300 s it was still unreadable, and archiving had fallen behind.
- **Cause.** Each replacement was stored in `forks/` first, under a name that all siblings share and with a new salt, and copied from there. Each upload failed the others' copies, and their retries uploaded again.
- **Fix.** That step was undone, and a replacement is uploaded under the segment's own name. With a copy of the damaged bytes, the repair above took 57 s, against 13 s without.
  [Names with the last block's hash](storage-forked-sibling-replaces-segments.md) have since made every copy unnecessary.
