# Strangers could take a validator's CPU time

- **Found by** a model's reading.
- **Symptom.** With 1,500 parallel P-521 handshakes from one host, a validator with 2 cores on a busy host fell 4 blocks behind, answered `unavailable`, and took 4 s for a member's request.
- **Cause.** Every limit applied to requests. A handshake precedes them, and a refused request costs as much as a small one.
- **Fix.** `cpuBudget` runs one piece of work at a time within a share of the cores, and divides it among hosts. Each computation of a handshake is measured, so an expensive curve or certificate pays for itself.
  Hosts from which a member has connected have their own budget. A third one paces what strangers send afterwards, by an estimate for each read, byte, frame and request.
  A handshake without an answer after 5 s is closed, and answered ones have their own queue, so an overload finishes some instead of starting all.
- **Rejected.** A rate of accepted connections: the kernel's backlog would then drop members too.

| Flood, for 12 s | Cores before, after | A member's slowest connection and request before, after |
| --- | --- | --- |
| Handshakes from 200 hosts | 1.38, 0.39 | 2.35 s, 0.03 s; from a new host 2.12 s, 3.02 s |
| Handshakes from one host | 1.47, 0.43 | 4.16 s, 0.02 s |
| 4,096 parallel reads from 8 hosts | 1.28, 0.86 | 0.95 s, 0.04 s |

- **Cost.** Handshakes of members have a quarter of the cores, and others an eighth, each at most one core.
- **Remainder.** A member's first connection from a host since the start competes with strangers, and all of them do behind a load balancer that hides addresses.
  Accepting and closing TCP connections is not paced. No change of the server alone removes the first: in TLS 1.3 it signs before it sees the client's certificate, so until then only the address tells a member from a stranger.
  A test marks it as `handshake-flood-delays-new-host`.
- **Tests.** `api/cpu_budget_test.go`.
