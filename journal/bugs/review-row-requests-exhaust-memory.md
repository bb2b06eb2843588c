# Requests for rows exhausted a peer's memory

Script: `review-row-requests-exhaust-memory`. A model tester found it.

**Symptom.** One faulty validator asked for the rows of two large blocks in turn. Its peer passed 4 GiB in 10 s and stopped voting.

**Cause.** A read of rows decodes a whole block. The fetch server took every read of over 50 ms for a wait on the archive and started another, up to 512.
A refused request was charged nothing for its read.

**Fix.** Requests for rows have their own fair queue, and one is read at a time however long it takes. Every read is charged to its firm by its time,
also if it finds nothing. An early check of the part index would not help, because a valid part costs the same.

**Cost.** A faulty firm can keep one core busy with rows while no other firm asks for any. A repair gets one block's rows at a time from each peer.

**Tests.** `TestSlowReadsOfRowsDoNotOverlap`, `TestRefusedReadIsChargedItsTime`.
