# Leaked retired keys make every validator report a fork

Script: `safety-retired-keys-stop-validators`, by a model tester.

**How it showed.** A validator with 1% of stake served another block 1, certified with keys that the others had retired. Within 20 s they all refused every request, also the proposal to remove it.

**Cause.** Any certificate under any past snapshot counted as proof of a fork.

**Fix.** A node stops only if a third of current stake supports the other block: by a signature under a key that is still current, or by serving it over its authenticated link.
The second covers a real fork after which the keys were rotated. Any other certificate sets `dovetail_retired_key_fork_height`, raises an alert, and names the peer in the diagnosis.
Repairs and history downloads also verify old certificates, but they require the block table's hash.

**Cost.** A real fork under keys that were rotated since is declared only once a third of stake has been asked, at 8 peers in 5 s. An observer then only alerts. The alert lasts until a restart.

**Test.** `TestOnlyAThirdOfCurrentStakeProvesAFork`.
