# One firm's dead name servers delay a restart

Script: `review-dns-timeouts-delay-restart`, by a model tester.

**How it showed.** With 600 names that got no response, the other validators needed 93 to 173 s to find each other.

**Cause.** Each such lookup held one of 16 slots for 5 s, and the order was random.

**Fix.** A lookup gives up its slot after 100 ms and continues, and names are resolved in the order of stake. The interval counts from the start of a pass.

**Cost.** Up to 800 lookups are in progress at once.

**Test.** `TestSilentNameServersDelayOtherNamesOnlyBriefly`.
