# A camt.029 with a wrong Assgne got AG09

Found by a model tester.

Only the payments of the `Assgne`'s firm were searched, so the check that gives `RC04` was never reached. If that firm has no match, the other payers are now searched, which costs a miss one more lookup.
`TestEnvelopeOfAnotherFirmHasNoEffectForAnyKindOfMessage` shows it.
