# Receivers take an honest sender's stalled broadcasts for an overrun

- **Found by** the simulator's check "no false blame", once it covered overruns: 3 of about 80 runs without faulty stake. On real processes, three peers ignored a gateway at its link's rate for 3 and 12 s.
- **Cause.** A receiver penalized a sender whose stalled broadcasts exceeded its rate times the target delay. An honest window holds twice that, and on short paths a repair during a backlog takes longer than that delay.
- **Partial fix.** A sender is not penalized while most of its broadcasts of the same age arrive. Two of the three runs pass, and eight floods of full batches add at most 2.7 s to the p99, against 2.6 s.
- **A failed attempt.** Tolerating 1.5 s of the rate made floods without jitter add 3.8 to 4.1 s instead of 2.1.
- **Open.** A receiver whose own link loses most shards cannot tell that from a flood, as in seed 6 of `TestRandomScenariosWithSites`. It then fetches that sender's batches.
- **Tests.** `TestSenderWhoseRepairsAreSlowIsNotPenalized`; `TestReceiverBehindAFullLinkPenalizesNoSender` is expected to fail.
