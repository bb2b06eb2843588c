# A host of `national-2000`, on 24 hosts

A validator receives every transfer, so a host with one site of eight does nearly the same work among 24 hosts as among 240. `national-192` is `national-2000` with 192 validators,
12 firms and 24 sites. It lacks only the work that grows with the validator count, and costs a tenth.

## Questions that one machine cannot answer

1. **Why do threads wait for a core while a third of the host is idle, and do fewer threads or pinned cores help?** The local machine has other processors, no tunnels, and a kernel that spreads tasks.
   Five runs, each with 10 s at 8,000, 14,000 and 20,000 transfers/s, and with profiles.
