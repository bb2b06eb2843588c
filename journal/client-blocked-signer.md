# `Send` ignored its context while the signer blocked

- **Found by** a model tester's reading.
- **How it showed.** With a signer that takes an hour, a `Send` with a timeout of 1 s returned after an hour.
- **Cause.** A cancelled call waited for the end of its bundle.
- **Fix.** A call leaves a bundle that is not signed yet at once. That bundle is never sent. `Sign`, `SendReturn`, `SendGroup` and `SendOperation` call the signer on the caller's goroutine, and `crypto.Signer` takes no context, so they still wait for it.
- **Cost.** None.
- **Test.** `TestSendEndsWithItsContextWhileTheSignerBlocks`.
