# `Send` ignored its context while the signer blocked

- **Found by** a model tester's reading.
- **How it showed.** With a signer that takes an hour, a `Send` with a timeout of 1 s returned after an hour.
- **Cause.** A cancelled call waited for the end of its bundle.
- **Fix.** A call leaves a bundle that is not signed yet at once. That bundle is never sent. `SignReturn`, `SendReturn`, `SendGroup` and `SendOperation` wait for the signer on another goroutine, and discard a late signature. `Sign` and `ApproveGroup` take no context.
- **Cost.** None.
- **Test.** `TestSendEndsWithItsContextWhileTheSignerBlocks`, `TestSendReturnEndsWithItsContextWhileTheSignerBlocks`.
