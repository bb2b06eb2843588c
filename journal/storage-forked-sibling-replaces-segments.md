# A sibling on the other side of a fork replaced checked segments

- **Found by** a model's reading, and reproduced with two ledgers in one process.
- **How it showed.** A statement had 10 of its 34 movements and a wrong closing balance, from a foreign segment or summary. A history that no other firm had was lost, because each side replaced the other's segments.
- **Cause.** Postings have no hash, and both sides' objects have the same names.
- **Fix.** The last header of a segment is compared with the block table before every search of an upload, once for each salt, and before a summary scans it.
  - A summary has the hash of its last block in a part that its table of contents omits, so 6024621 still accepts it. One without that part is never read, and is replaced.
  - A foreign segment is copied to `forks/` and read back before it is replaced. The other side restores that copy, and needs no peer.
  - A model tester saw two ways around that copy. A segment that seems damaged is now opened again, because the other side may have replaced it during the comparison. A foreign one whose copy fails with a read error stays.
  - If the last header is damaged, earlier ones decide, at doubling distances. The repair of a damaged segment checks the stored one again before it writes its table of contents, and is abandoned if that is foreign.
  - The fork procedure backs up each side's archive too.
- **Tried first.** Emptying the summaries before their last segment was replaced. A foreign summary still passed if 6024621 replaced that segment, or during its own upload.
- **Rejected.** Names with the hash. A validator that executes its archive again has no block table, so it cannot form them.
- **What remains.** A sibling that runs 6024621 keeps no copy. While both sides run, they take turns with each name, and reads get `unavailable` meanwhile.
- **Second fix.** Those checks only narrowed two cases: damage that hides the history, and a repair that the other side commits between the last check and the own commit.
  - A damaged segment whose last header is not proved to be of this history is copied byte for byte, and read back. The copy is named by its SHA-256, so retries take no more space.
  - Tried and undone: storing each replacement in `forks/` first, because it [stopped ordinary repairs](storage-concurrent-repairs-never-finish.md). Rejected: storing that copy after the commit, which a kill can omit.
- **Open: `storage-forked-segment-replaced-without-copy`.** Three cases remain, each with a test that is expected to fail.
  - Both sides repair one damaged segment, and the other commits between the last check and the own commit, or that check takes over 2 s. A directory has no compare-and-swap.
  - Read errors hide the history, and prevent the copy. Keeping such a segment would stop archiving after every ordinary bad sector or lost volume.
  - Both sides upload a missing segment at once, and the store does not create it atomically: an S3 service without conditional writes, or a directory between its check and its rename.
    A copy of each first upload would close that, and double every archive.
- **Cost.** Two more reads for the repair of a damaged segment, a few more if its last header is damaged, and up to 2 s if they stall. One more read for each comparison of an object, and for its first search. The build of a summary takes 16 more. After an upgrade each summary is built again, during the check of all segments that
  follows it anyway. Until then a search reads the segments below it, so a statement over a long history is slow or `unavailable`.
  If damage hides a segment's history, its repair in an archive reads it three more times and writes it once more, and leaves a copy until the operator deletes `forks/`. A missing object gets no copy.
- **Tests.** `shared_archive_fork_test.go`, `shared_archive_damage_test.go`.
