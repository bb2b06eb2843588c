# The extension outlasts a link's partial recovery

Script: `consensus-partial-link-recovery-resumes-late`, by a model tester. **Open.**

**How it showed.** A needed validator's delay fell from 4 s to 0.55 s each way. The next five blocks took up to 60 s.

**Cause.** The period in progress could not succeed, and waited for the extension of the slow phase. The probes end it only if the round trip falls to an eighth.

**Test.** `TestLedgerResumesAfterAPartialLinkRecovery`, expected to fail.
