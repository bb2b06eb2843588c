# The console disagreed with the command line

A model tester found these in a browser. `typescript/test/browser/pending.test.ts` has a check for each, and `tls.test.ts` covers the public's and a member's view.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A returned payment was plainly settled, and a return named no original | The page never read `/returned`, and took a settled answer for final | It shows both, and reads the returned amount again at each poll, which costs one request a second |
| A suspended firm's balance was available, also in `queue list` | An account's record did not show the suspension | It has `suspended`. The page also no longer adds the credit limit, as the commands do not |
| An ID without hyphens was not found | It was read only as a key | It is both |
| A cut-off observer was 0 blocks behind | It knows of no later block | A node that does not advance shows "unknown" |
| Each block cleared a selected ID | Any change replaced the whole answer | Only the nodes that differ are replaced |
| A missing account or block "may be pending" | One sentence served every miss | Such a query has its own |
| A failed trace stayed | A settled answer was never refreshed | It is retried at each poll |
| An observer's latency chart was empty | Only consensus recorded that metric | An observer records it too |
