# A slow signer stopped all payments

**Found by** a model tester. With a token that signs 10 times a second, 40 payments a second all failed.

**Cause.** The bundler started a signature every 20 ms however many were open, so each waited for over the token's timeout.

**Fix.** At most four signatures are open, and later payments join the next bundle. The test then showed a second cause: a call that is cancelled during the signature cancels its bundle, so calls with a short timeout could cancel every bundle. The rest of a cancelled bundle is now signed first, and alone.

**Cost.** Transfers that cannot share a transaction, such as a settlement agent's, get four concurrent signatures instead of a token's sixteen.

**Test.** `TestSlowSignerOnlyDelaysPayments`.
