# The CPU time of packets at 20,000 transfers/s

**Problem.** Among 2,000 validators in sites of eight, each one receives and sends about 11,000 packets/s. Seven eighths of them pass between siblings.
