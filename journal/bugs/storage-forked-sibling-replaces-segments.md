# A sibling on the other side of a fork replaced checked segments

**Problem.** Both sides' objects had the same names, and postings have no hash. With two ledgers in one process, a statement had 10 of its 34 movements and a wrong
closing balance, and a history that no other firm had was lost. A model's reading found it.

**Decision.** An object's name has the hash of its last block, and its key depends on its name. So no upload can replace other blocks, whatever the store's atomicity,
and an object that opens needs no further proof of its history.

| Tried before, with shared names | Result |
| --- | --- |
| Empty the summaries before their last segment is replaced | A foreign summary still passed during its own upload |
| Compare the last header before each search, and copy a foreign or unidentifiable segment to `forks/` before its replacement (78705e4) | Three cases still lost a segment: read errors that hide its history, two repairs that commit at once, and two first uploads without a conditional write. A repair with a copy took 57 s instead of 13 s |
| Store each replacement in `forks/` first | Siblings [aborted each other's repairs](storage-concurrent-repairs-never-finish.md) |

Names with the hash were first rejected, because a validator that executes its archive again has no block table. That was a wrong guess: it can find them. Of these, only the last was built.

| How a replay finds names | Assessment |
| --- | --- |
| A pointer object for each segment | One more upload, which can be lost or name the other side |
| The parent of the segment's first block in the name | The segment that contains the fork still collides |
| Walk back from the floor's hash, through each first header | Never ambiguous, but it needs an intact log record, and one missing segment hides all earlier ones |
| List the segment's names, and take the one that continues the head | Chosen. The credentials already allow listing. It refuses to choose in the segment that contains a fork |

The hash in a directory's name would keep each file's name a number. That takes a directory and its syncs for each object.

**Earlier archives** are read in place, and never written, so nothing is uploaded again. The new name is tried first, because a repair must take precedence.
The first read of an earlier object so takes two more requests, and the first search of a new one takes one fewer.
A sibling that runs 78705e4 sees no new object and uploads its own, so segments that become due during a firm's rolling upgrade can be stored twice.

The queue for summaries of 6024621, which lack their hash, is deleted too. Such a summary counts as damaged, and is built again once.

**Wrong guess.** The directory syncs of `Directory.Sync` seemed to exist only for 6024621, which writes no markers. Without them, a power loss restored removed markers and temporary files.

**Tests.** `shared_archive_fork_test.go`, `legacy_archive_test.go`.
