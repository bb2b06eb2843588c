# An idle validator that no quorum hears stays ready

Script: `core-partly-unheard-stays-ready`, by a model tester.

**How it showed.** 53% of stake did not hear a validator. `/readyz` stayed 200 until a submission failed.

**Cause.** The monitor reacted only if over two thirds were unreachable, because less may be a halt, in which submissions must be kept.

**Fix.** A validator without a reachable quorum is not ready once two further blocks have arrived, at least 1.5 s apart. A halt has none, and after a heal the peers are reachable by then. It took 7 s in the script.

The rule is now one block that was proposed after the first unanswered ping. Assuming 2.5 s for a survey and a probe was wrong, because a survey's ping starts the 2 s probe: the last block before a halt made a validator unready in 8 of 66 runs.

**Cost.** A validator that is too overloaded to get answers from a quorum refuses submissions.

**Tests.** `TestIdleValidatorThatHalfOfStakeHearsIsNotReady`, `TestHaltAndItsEndMakeNoValidatorUnheard`.
