# Reading the peer socket

**Problem.** A validator receives about 3,000 packets/s at full load within 0.04 core, and 200 packets/s when
1,000 processes share a host. Waking a thread costs far more than a packet does. Each hop also counts in the p99,
so the socket cannot simply be read rarely.

**Measurement.** `go test ./internal/validator/transport -run '^$' -bench SocketPolling -benchtime 1x -cpu 1`: Poisson
arrivals of 1,400 B for 3 s from another process, on a mostly idle 32-vCPU AMD EPYC guest. CPU is the receiving
process's user plus system time. Two runs where a range is given.

| Strategy | 200/s: CPU µs/packet | switches/packet | mean delay, ms | 3,000/s: CPU µs/packet | switches/packet | mean delay, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `net.UDPConn` | 132–138 | 2.8 | 0.1 | 69 | 2.0 | 0.1 |
| Raw socket, blocking `ppoll` | 205–231 | 3.9 | 0.2 | 111 | 2.7 | 0.2 |
| Raw socket, private epoll in Go's poller | 53–69 | 0.97 | 0.1 | 30 | 0.76 | 0.2 |
| 4 ms tick, `time.Sleep` | 189–201 | 3.3 | 2.2 | 15–16 | 0.21 | 2.2 |
| 4 ms tick, timerfd | 106 | 1.25 | 2.1 | 9.1 | 0.08 | 2.1 |
| Adaptive, `time.Sleep` | 75 | 1.04 | 0.3 | 13 | 0.21 | 2.2 |
| **Adaptive, timerfd** | 110 | 0.96 | 0.5 | 11.5 | 0.08 | 2.1 |

The CPU figures at 200/s are noisy: they cover 600 packets, and other work ran during the second run. The two
adaptive rows do nearly the same work at that rate, so compare their context switches.

**Findings.**

- The obvious raw design, a blocking `ppoll`, is the worst. An ordinary system call wakes the runtime's monitor
  thread, which explains the three extra switches. `net.UDPConn` pays the same for its `recvfrom`.
- Putting a private epoll descriptor in Go's poller gives one switch for each wake-up, and lets the socket be
  disarmed between ticks. Reads and writes are raw system calls, since they never block.
- `time.Sleep` costs 2.5 switches for each tick, and a timerfd in the same epoll instance costs one.
- Ticks lose at 200/s and waits lose at 3,000/s.

**Choice.** Wait for each packet, unless a decaying count of arrivals predicts more than 1.5 packets in 4 ms; then
tick. That costs about 2 ms a hop at full load, and a sixth of the CPU of `net.UDPConn`. On a contended CPU the
interval grows; see [one-host-efficiency.md](one-host-efficiency.md).

**Trap.** Re-arming a level-triggered descriptor with `EPOLL_CTL_MOD` notifies the outer poller only if the
descriptor is not still on the inner ready list. `Wait` therefore polls the inner instance once after arming;
`TestWaitNeverMissesAPacket` covers packets that arrive before and during the call.
