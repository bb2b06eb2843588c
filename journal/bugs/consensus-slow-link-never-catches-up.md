# A validator behind a slow link never catches up

Script: `consensus-slow-link-never-catches-up`, by a model tester.

**How it showed.** A needed validator missed 5 blocks, and returned on a link with 3 s of delay each way. It fetched none of them, and the ledger stayed halted.

**Cause.** A request timed out after at most 2 s, and the next attempt replaced it, so every reply came for a download that no longer existed.

**Fix.** The timeout is at least one and a half times the recent round trip to a third of stake. That includes an honest peer, so faulty ones can neither lengthen it nor keep it short.
Each peer's own round trip would have let two faulty peers hold a fetch, and its part of the window, for as long as they chose.

**Cost.** For up to 20 s after a congestion, a lost request is repeated later; a second peer is asked as before. An object that only slow peers with under a third of stake hold still cannot be fetched from them, but a third of any connected quorum has voted for a certified block.

**Tests.** `TestNeededValidatorCatchesUpOverASlowLink`, `TestSlowRoundTripNeedsAThirdOfStakeAndEndsWithTheDelay`.
