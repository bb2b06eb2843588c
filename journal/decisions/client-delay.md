# The Go client follows its validators' delay

**Problem.** On 240 shared hosts, a tenth of the validators applied blocks hundreds of milliseconds late, in bursts. That is no failure, so the client kept its preferred validator, and those firms made the p99 of 250 ms rounds.

**Rule.** Each probe gives a delay: its round trip, and the time for which the validator has lacked a block that another showed. The client keeps each validator's peak, which halves every 3 s, and
moves a share of new requests that grows with the difference. At short rounds it probes the firm's standby validators as often as the one in use.

| Option | Why not; by reasoning, none was built |
| --- | --- |
| The fewest open requests | A validator that is twice as slow keeps a third of the transfers, and 1% decides the p99 |
| The latency of transfers | It needs transfers at the slow validator to see its recovery |
| Move everything at a threshold | A large firm's load is itself a cause of the delay, and would alternate between its validators |
| Hedge sooner | It duplicates transfers, which is what turned the overload of `national-2000` into a collapse |

In `TestTransfersAvoidASlowValidatorUntilItRecovers`, the worst latency beside a validator that is two blocks late falls from 1.26 s to within the model's usual 0.77 s, with no repeated transfer.
