# Exit status 4 for an unknown account was not final

A model found it by reading; it has no script. `transfer send --id` and `group send` reported a refusal for an unknown account or the wrong currency as exit status 4. A delayed copy of an earlier run, or
another firm of the group, could settle the same ID once the account was opened.

**Cause.** A refusal is one validator's view at one height, and leaves the ID unused.

**Fix.** These commands ask for a certified rejection, as files and the connector do. So do `transfer return` and `agent fund` and `defund` with `--id`. A validator of ec07d0b still refuses, which now gives exit status 5.
Exit status 5 for every such refusal was rejected: a script would repeat a mistyped account forever.

**Cost.** One block, and the corrected payment needs a new ID.

**Tests.** `TestUnknownAccountIsFinalWithAnID`, `TestUnknownAccountIsFinalForAGroup`.
