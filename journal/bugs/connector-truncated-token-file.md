# A token file that was cut inside its last line widened a token

Found by a model's reading. It was the known issue `connector-truncated-token-at-start`.

**Symptom.** After an interrupted copy, or while the file was written in place, the last token lost its limits, or had `F0-20` instead of `F0-205`.

**Cause.** The start of a line is often a valid line. Other cuts only narrow a token: those inside its rights, an amount, a list of currencies or the end of a range.

**First attempt.** The connector compared the last line with that token's earlier version. That helped neither at a start nor for a new token, and was removed.

**Fix.** A last line without a line break or comment is invalid if a longer line could deny what it permits: it can move money and lacks a limit, or it ends in a single account. The error asks for the line break.

**Cost.** Such a line is refused also if it is complete, so it needs an upgrade step. No rule can accept it: `token app SECRET rights=pay accounts=F0-1` is, byte for byte, the start of the same line with a limit.
The rule refuses only such starts. A bare secret, a comment, a token with both limits and a reader of all accounts still need no line break.

**Tests.** `TestTruncatedTokenFileGrantsNoMoreThanTheCompleteOne` cuts files at every byte, for a starting and a running connector. `TestOnlyAnAmbiguousTokenNeedsAFinalLineBreak`, `TestStartingConnectorRefusesATruncatedToken`.

A model tester noticed that a refused last line left an earlier line with the same secret active, because the refusal preceded the check for repeats. It now disables both (`TestSecretRepeatedOnAnUnterminatedLineGrantsNoAccess`).
