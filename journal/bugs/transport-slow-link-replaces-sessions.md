# A link with a round trip over 10 s replaces its session for ever

A model tester saw a transfer take over 100 s while the quorum needed a validator with 5 to 8 s of delay.

**How it showed.** With 4 validators in virtual time, one down and one restarted behind 8 s of delay each way, no block came in 400 s. At 6 s the first took 273 s.

**Cause.** A pong that took over 10 s was ignored, so the session counted as dead and was replaced again and again. Each handshake took a round trip, and the packets in flight were lost: half of them in one direction.

**Fix.** Such a pong keeps its session, and cancels the handshake that would replace it. It still does not make the peer reachable: accepting it as an answer gave the same figures, but a validator that is heard half a minute late would then count as heard.

| One-way delay | Usual block interval, before and after | First block after a restart behind that link, before and after |
| --- | --- | --- |
| 6 s | 24 s; 12 s | 273 s; 75 s |
| 8 s | 32 s; 16 s | None in 400 s; 97 s |

A transfer then usually takes 2 to 4 blocks. The wait for the first block is the extension's growth, which is slow on purpose (known-slow-quorum-halt.md).

**Cost.** None known.

**Test.** `TestSessionLastsOnALinkWithALongRoundTrip`.
