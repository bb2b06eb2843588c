# A token file that was cut inside its last line widened a token

Found by a model's reading. Fixed for a token that the running connector has read before; open otherwise, as `connector-truncated-token-at-start`.

**Symptom.** After an interrupted copy, or while the file was written in place, the last token lost its limits, or had `F0-20` instead of `F0-205`.

**Cause.** The start of a line is often a valid line. Other cuts only narrow a token: those inside its rights, an amount, a list of currencies or the end of a range.

**Fix.** The connector keeps each named token's latest line, by secret and by name. A last line without a line break or comment is invalid if it lacks one of that line's limits, or ends in the start of one of its accounts.

**Cost.** Removing a limit from the last line needs a final line break; the error says so.

**Why the rest is open.** `token app SECRET rights=pay accounts=F0-1` is both an ordinary file and the start of one with a limit, so no reader can tell them apart without an earlier version.
Requiring the line break would stop connectors whose complete files have none, which is common.

**Tests.** `TestTruncatedTokenFileGrantsNoMoreThanTheCompleteOne` cuts files at every byte. `TestTokenFileNeedsNoFinalLineBreak` has ordinary edits.
`TestStartingConnectorRefusesATruncatedToken` is an expected failure.
