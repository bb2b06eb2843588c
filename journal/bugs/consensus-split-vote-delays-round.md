# A rare split vote delays a round by 3 s (open)

A known limit, found in the simulator.

**How it shows.** Two committee quorums of one period divide the prepare votes, and the period waits for its timer: 2 of 7,256 rounds of 250 ms on WAN links took 2.7 s.

**Cause.** A validator stops counting at its first quorum, and only aggregators see the prepare votes. They hold too little stake to end the period, and no message that 0.5 accepts can carry their evidence.

**Failed attempt.** A validator that saw half a quorum for another block shortened its timer to four steps, and left slow votes to the ticks. The two gaps became 1.9 and 2.7 s.
With 30% of stake sending selectively, 66 rounds needed a second period instead of 46. It was removed. ../decisions/tick-votes.md has an earlier attempt.

**Test,** expected to fail: `TestShortRoundWithDividedPrepareVotesEndsWithinASecond`.
