# Why the README's limits stay

| Limit | Argument |
| --- | --- |
| A fork once a third of stake is faulty or rolled back | Two quorums share a third of stake. If all of that votes twice, no rule tells the two certificates apart, and a rolled-back disk cannot know what it signed |
| A halt while a third is unreachable or empty | The other side of a partition may be certifying. The brief chooses the halt |
| A transfer that settles after its expiry by the wall clock | Its block may have a commit quorum that nobody here has seen, so it must be proposed again unchanged |
| A file that is cut at a line end and states no total | It equals a complete file with fewer rows |
| A new batch name | Two batches can rightly have equal rows, such as two months' payrolls, so only the name tells a repeat from a new one |
| `daily_limit` for each connector | A firm's connectors share no state but the ledger, which does not know tokens |
| Seed bias after an abandoned or leaked beacon key | Without a secret threshold signature, the seed is a function of blocks that their proposers can withhold |
| Forgery with leaked retired keys | A verifier with only the genesis file cannot tell two validly signed histories apart. A state file can |
| The time of an index rebuild | Every ID ever used must be indexed before the validator can refuse a second payment |
