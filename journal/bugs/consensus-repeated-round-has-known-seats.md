# A round that is repeated on another parent has known seats

A model's review found it in the manual, which contradicted the brief.

**Cause.** The draw does not depend on the parent, so that no proposer can steer it. A round that ran on one parent had revealed the proposers and the committee of period 0 on the next.

**Fix.** A validator that may have used a seat of that round signs no priority or committee vote on another parent, and times out at once unless it has prepared a block.
Period 1 has fresh seats. No validity rule changes, so it applies under every version.

| Option, by reasoning | Why not |
| --- | --- |
| Draw with the parent's hash, or its proposer | Faulty proposers could choose among the next round's draws |
| A repetition counter in the header | Faulty proposers get a draw for each value, and every verifier changes |

**Cost.** A second period after each change of parent. In 2,000 simulated rounds of 250 ms the mean interval is unchanged on honest networks. With 30% faulty stake it rose from 801 to 805 ms for equivocation on slow links, and from 283 to 287 ms for selective sending.

**Test.** `TestRoundThatIsRepeatedOnAnotherParentUsesOnlyFreshSeats`.
