# Noticing that no quorum hears a validator

## Problem

A validator that a third to two thirds of stake did not hear stayed ready for 6 to 10 s. Two causes added up:

- The transport drew one peer twice a second, and probed all only if over half of twelve further draws were silent. A smaller silent share was found only peer by peer.
- The node then waited for one block, 1.5 s, and another block, to tell this from a halt.

## Decision

The transport draws four peers, and probes all once four of a survey are silent. That costs six more pings a second.
The node takes as evidence a block that was *proposed* after the silence began, which has often arrived before the transport's verdict.
It then waits 0.5 s, plus as long as the block took to follow that verdict, up to 3 s: a late block more likely ends a halt, whose peers the transport has yet to find.

Using the block's arrival time was rejected on paper. A block that was certified just before a halt can arrive a second later, and that margin gives up to 5.5 s.

With 40% of 200 peers silent, the verdict took 6.7 s before, and now takes under 4 s. In virtual time, the transport knows of a full cut in 2.2 to 3 s among 6 or 2,000 peers. The five pings of a probe take 2 s of that. Fewer would mark peers as dead under 300 ms of jitter, so one second was not reached.
