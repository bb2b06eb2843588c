# A validator that was paused through key rotations rejoins late

Script: `consensus-paused-through-rotations-rejoins-late`, by a model tester.

**How it showed.** A validator was paused while its peers rotated their keys twice. When it continued and the quorum needed it, the next block took 27 to 32 s in some trials.

**Cause.** It gave the new keys sessions as unlisted peers, and then applied an old block from its socket buffer. That ended the stall and those sessions, without notice.
The peers pinged them for 20 s before they initiated again, and it could not initiate without their keys.

**Fix.** The end of a stall still stops new unlisted sessions, but the existing ones last for twice the stall time. If no peer supplied the block, the next stall begins before that, and the validator fetches the handoffs.
The next block took 9 to 11 s in the script's trials.

**Cost.** At most 8 unlisted peers get pongs for 8 more round intervals, or 8 s, after a stall.

**Tests.** `TestBufferedBlockDoesNotDelayTheRejoinAfterMissedRotations` took 26 s without the fix in 5 of 5 runs, and takes at most 11 s with it. `TestRefusingUnlistedInitiationsKeepsOnlyExistingSessions`.

## A restart just after the return

`consensus-restart-after-missed-rotations-rejoins-late`: the restart loses those sessions too, with the same delay. A shorter `sessionTimeout` would cause a handshake for each pair after every partition, so it was not tried.
The restarted validator does initiate, to the keys that its peers have retired. A peer now takes such an initiation, after the session's last packet, as a reason to replace a session that has failed a probe.
Anyone can forge it, and gains only a handshake that was due within 20 s. `TestRestartDoesNotDelayTheRejoinAfterMissedRotations` was an expected failure, and passed 10 of 10 runs.
