# Objects whose reads timed out were never rebuilt

- **Found by** a model tester.
- **How it showed.** SeaweedFS lost data volumes. It stored and served new objects, and a read of an old one took over 3 s to fail. Nothing was replaced, and archiving stopped.
- **Cause.** A timeout never counted as damage. It also started the pause in which every request fails, so the upload that followed each check never reached the store.
- **Fix.** The worker's requests have no such pause. After a timeout it reads single bytes of that range, which a store that is only slow serves. If that fails too while another object is readable, the object is damaged.
- **A regression**, found by a model tester (`storage-two-timeouts-uncheck-archive`). Two lost requests replaced an intact segment 0, and made every segment unchecked. It now takes six in a row, or two within a minute of such a verdict.
  Test: `TestFewLostRequestsAreNotTakenForDamage`.
- **A regression of that**, found when a model reran the script, which missed its 100 s also on an idle host. The minute was that of the object's entry, which its replacement removes, so each object took 18 s.
  The time of the last verdict is now kept separately. Test: `TestReplacementOfAStalledObjectKeepsTheNextDiagnosisShort`.
- **A second cause** showed in a later run, on a busy host. The next segment had been uploaded before the loss, so no object was readable and none was uploaded, for ever. If no other object is readable, the worker now uploads
  and reads the object `probe`, which adds up to 3 s to each of its failed reads. Test: `TestObjectsWhoseReadsTimeOutAreReplacedIfTheNextSegmentIsAmongThem`.
- **Cost.** 18 s for the first such object, and 6 s for each further one. A client's timeout starts no repair, so the object is found by the check of the archive's identity, a summary or the scrub.
- **Tests.** `TestObjectsWhoseReadsTimeOutAreReplacedWhileOthersAreReadable`; `TestSlowArchiveIsNotTakenForDamage` guards the other side.
