# One failed download of rows started a replay of all history

- **Found by** a model's reading, and reproduced in one process.
- **How it showed.** After one failed request, `replay/` executed from genesis until every segment was checked, although a peer had the rows.
- **Cause.** The segment was not requested again before the next pass, and an open replay did not end when nothing needed it.
- **Fix.** The lowest needed segment is requested again before a replay starts, and then periodically, until the replay has built one. Once none is needed, `replay/` is removed. It holds only derived data.
- **Cost.** A necessary replay starts one failed download later, and spends up to a fifth of its time on further ones until it reaches the first needed segment.
- **Test.** `TestReplayEndsOnceAPeerDeliversTheRows`.
