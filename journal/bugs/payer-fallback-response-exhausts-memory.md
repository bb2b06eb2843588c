# One response of a fallback took a connector beyond 1 GiB

**Found by** a model tester.

**Symptom.** A block with 12 MiB of `{}` votes took 1,246 MiB to decode.

**Cause.** Every response could have 256 MiB and any number of elements, and is decoded before it is verified.

**Fix.** The routes that a fallback serves, and all problems, have limits of 2 to 32 MiB, and the bound on array elements that files have. The limit follows the requested path, so a redirect does not lift it.

**Test.** `TestResponseThatAFallbackCanSendNeedsLittleMemory`.
