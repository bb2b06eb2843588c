# Accepted transfers wait 21 s without a fault

- **Found by** a model tester, on real processes. The simulator's new check "bounded wait" then found two more causes.
- **Symptom.** In an overload, other firms' validators accepted up to 48 MiB each, which waited for 21 s.
- **Causes.** Admission saw only the queue, and not the deferrals. It also stopped limiting whenever a firm's oldest transaction had waited under 1 s, or a block or a quorum was late for a moment.
  Waiting retries put 30 MB through either opening in 2 s, and a halt's allowance then doubled that.
- **Fix.** One type, `admission`, counts both containers. A firm's limit stays for 2 s after it last applied. A halt lifts an overload's limit only after 4 s.
- **Tests.** `TestDeferredTransactionsCountInAdmission`, `TestDipOfABacklogAdmitsNoMoreThanItsLimit` and `TestAdmissionRefusesOnlyTheFirmWithABacklogAndNotDuringAHalt`.
- **Cost.** More refusals in an overload, and in the first 4 s of a halt that follows one. Lost batches are still not counted: the window has bounded them, and nothing new is cut before them.
