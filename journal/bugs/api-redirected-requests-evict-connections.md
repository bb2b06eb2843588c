# Streams that reached no handler raised a connection's charge for its life

- **Found by** a model tester, with `api-redirected-requests-evict-connections`.
- **Symptom.** After 490 redirected requests on each of 16 connections, a firm's 7,840 long polls used up the members' 1 GiB, and three connections were closed.
- **Cause.** `meteredSocket.unhandledCount` falls only when a handler starts. A redirected, refused or reset stream left it raised, so later streams cost 160 KiB instead of 32.
- **Fix.** Only streams without a running handler are charged for unmeasured headers. Trailers are counted for each stream, until it ends.
  Lowering the count when a stream closes was not chosen: a connection that is never idle would keep the excess, and the late handler of a reset stream would end another stream's charge.
- **Cost.** While the handler of a reset stream is returning, one other stream's headers may be uncharged. On a connection with such earlier streams, a stream costs 160 KiB from its handler's return until its last byte is written.
- **Test.** `TestStreamsThatEndWithoutAHandlerDoNotRaiseLaterCharges`.
