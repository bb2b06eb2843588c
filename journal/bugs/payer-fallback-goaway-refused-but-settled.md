# A lying fallback made a settled transfer `refused`

**Found by** a model tester. A fallback took a request, stopped listening, and sent an HTTP/2 GOAWAY that called the stream unprocessed. `Send` returned a definite refusal, and the transfer settled.

**Cause.** `net/http` repeats such a request, and returns only the repetition's dial error. The client took a dial or certificate error as proof that nothing was sent, which relies on the server's honesty.

**Fix.** A request to a fallback counts as accepted once any of its body was read.

**Cost.** After an honest fallback's shutdown, such a call's outcome is unknown instead of refused. **Test.** `TestFallbackThatReadARequestMayHaveAcceptedIt`.
