# Operations drills

## Set-up

Five hosts on one machine. Each had its own network namespace on a bridge, and its own overlays of `/etc`, `/var/lib`
and `/usr/local/bin`. Four firms with equal stake ran the real launch ceremony, with 2 s rounds. The programs came from
the release archive. A script extracted the 12 shell blocks of `docs/operations.md` and ran them with `bash -e`, without
the `sysctl -p` line. Transfers went in over TLS from outside the hosts.

The ledger had 25 blocks at the end, so the times show the protocol's waits, and say nothing about a long catch-up.
They are from one run, to the second.

| Procedure | Result |
| --- | --- |
| Install, `node init`, start | Ready 2 s after the start |
| `systemd-analyze verify` on the installed unit | No finding |
| Backup, two transfers, restore | Started in the empty state at height 3; ready after 3 s |
| Lost disk, same host | Ready after 5 s |
| Lost disk, fifth host with a new address and `firm set-address` | Ready; verified with the others at the end |
| Upgrade, then roll back | Voting again after 6 s and 5 s |
| Two of four stopped | `status` named both firms, with 25.0% each |
| Both back with empty disks | Still halted. Every validator asked gave the cause. A real Prometheus fired `DovetailLedgerStalled` |
| `node init` on a wiped validator | Refused by the marker file; with a past date on the fifth host, refused by the date |
| `node recover`, withdrawn by removing `votes.*`, then repeated | Halted while withdrawn. Afterwards a transfer settled 7 s after the start, and the other empty validator voted unaided |
| `dovetail verify` on all four | They agree; the payer's balance fell by exactly the six transfers |

## Not run

- **systemd itself**, which is not the init process here. A stand-in for `systemctl` ran the unit's `ExecStart` as its
  `User`. So `Restart`, `StateDirectory`, the limits, the sandboxing directives and `journalctl` are untested.
- **`sysctl -p`**. The two settings are read-only in a network namespace, and the machine already had an `rmem_max` of 4 MiB.
- An upgrade between two different releases: there is only one, so it replaced itself.
- A backup by file system snapshot, and a processor without ADX. The install check only finds the portable routine's symbol.
- The disk growth table is arithmetic on the figure in `docs/storage.md`.

## Decisions

**Guarding `node init`.** Run after a lost disk, it made a directory that claims never to have voted.

| Option | Why it is not enough alone |
| --- | --- |
| A confirmation flag | A provisioning script contains it, and is run again on the replacement host |
| Asking peers for their height | They may be unreachable, which is when the rule matters most |
| A marker file in the key directory | Keys restored from an earlier backup lack it |
| A launch date, after which the command refuses | It allows a second use until that date |

The last two cover each other, and both are in. What remains is a host rebuilt on the launch day from keys without the marker.

**Restore removes `votes.*`.** An old disk counts against the one-third bound on forks, and an empty one only against
liveness. Removing the vote record keeps the blocks and gives the second kind.

**A missing batch of a vote record** was fatal, and a crash loop if the batch was damaged. Waiting for it would let a batch that
exists nowhere block every timeout vote. So a block that this process validated waits up to 20 s, because it may carry a
new prepare vote, and a block from before the restart keeps only the batches that are left.

## Corrections from review and drills

- With empty disks, the intact validators reported 100% reachable stake and only "period 0 timed out". They now point to
  reachable validators that do not vote.
- No alert covered a stopped process, because every rule read the validator's own metrics. `DovetailValidatorDown` does.
- The install check looked for `__BLST_PORTABLE__` in `go version -m`, but `-trimpath` removes `CGO_CFLAGS` from it. The default
  build has only `mulx_mont_384`, and the portable one also `mul_mont_384`.
