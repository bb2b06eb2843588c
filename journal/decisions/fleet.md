# A fleet from one inventory

A trial in a member firm's role needed shell loops for 36 configurations, one command for each key rotation, and had no check before a restart.
The alternatives below were rejected by reasoning, and not built.

| Decision | Alternative | Reason |
| --- | --- | --- |
| The inventory is strict JSON, and its settings pass through `node.ParseConfig` | YAML; a second schema of settings | Every configuration key, also a later one, is validated once, by the code that reads it at a start |
| A checksum file tells generated files from edited ones | Always overwrite; never overwrite | The first loses an emergency edit, and the second makes every inventory change a manual deletion |
| Observers choose validators by rendezvous hashing | Round robin | Inserting a node would change other nodes' `observer_keys`, and each change needs a restart |
| The firm's own validators count for a stop only if they report that they vote | Subtract from `reachable_stake` | A restarted validator is reachable before it votes: one showed `recovering` with 100% reachable. For other firms, reachability is all that is known, hence the margin |
| The default minimum is 80% of stake | Just above two thirds | It is the threshold at which the alert already says to postpone maintenance |
| Rotation runs an operator's program to copy the keys, and registers none before all are copied | Built-in SSH; an API that creates keys on the host | Firms have their own deployment tools. An API that writes keys would let an access key change a validator |
| One operation for each rotation | One operation for all | A rotation costs 56 units of work, and a small firm has 64 in a block |

## Measurements

Three cores of a busy AMD EPYC host ran the commands and a network on loopback: one firm with 33 validators (30% of stake, four sites) and 2 observers, three
other firms with one validator each, 2 s rounds, TLS. It was launched and operated as the manual says, with `kill` and a local `rsync` in place of SSH and systemd.
Ranges cover three runs.

| Command | 3 nodes | 35 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| `configure` | 0.03 to 0.06 s | 0.03 s | 0.3 to 0.6 s; 1.4 to 1.7 s for 1,024 validators and 1,024 observers |
| `status` | 0.04 to 0.05 s | 0.13 to 0.15 s | 3.6 to 4.0 s |
| `check-stop` | 0.03 to 0.05 s | 0.14 to 0.16 s | 3.4 to 3.8 s |
| `rotate-keys`, two runs | 5.6 to 6.0 s | 68 to 70 s for 33 | Not run; it takes one block for each validator |

The 1,000 entries of `status` and `check-stop` were TCP forwarders to the 33 validators. So every query ran, but `check-stop` refused the duplicate IDs before it summed stakes.

A rolling restart of all 35 took 211 s. During it and both rotations, about 7 `transfer send` commands a second each preferred the validator that was next to stop.
All 2,584 settled, and the payer's balance fell by exactly their sum.

## Not covered

- `check-stop` does not count other firms' beacon shares. It only keeps one validator that has the firm's own.
- Rotation trusts the exit status of the install program. No route shows which key sets a validator has.
- The dashboard's queries ran against Prometheus 2.42. Its layout was not opened in Grafana.
