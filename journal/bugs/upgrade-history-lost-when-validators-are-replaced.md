# History left with the replaced validators

Scripts: `upgrade-history-lost-when-validators-are-replaced`.

- **Found by** a model tester.
- **How it showed.** One proposal replaced every validator. The new ones never got the early blocks, although the old ones kept running.
- **Cause.** A removed validator was no peer from the boundary on.
- **Fix.** Once its missing history has not shrunk for 5 s, a validator also connects to those that have left. The transport gives them only the Fetch channel, and the fetcher takes only their replies, which are verified as any other. They are dropped when the history is complete.
- **Cost.** Handshakes to former addresses meanwhile. A former validator learns which old blocks are requested.
- **Tests.** `TestRemovedValidatorSuppliesTheHistoryThatOnlyItHasAndReceivesNothing`.
