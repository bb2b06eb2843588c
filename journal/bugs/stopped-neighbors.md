# Stopped hosts on the subnet filled the send buffer

**Problem.** Linux queues the packets for a neighbor whose address is unresolved, for 3 s and up to `unres_qlen_bytes` (212,992), and charges them to the sending socket.
With the default `wmem_max`, three stopped hosts on a validator's subnet took the whole buffer: a running peer got nothing for two seconds in three.
The 4 MiB of `deploy/sysctl.conf` only raise that number to about 40 hosts, and sites put more peers on one subnet.

| Option | Verdict |
| --- | --- |
| Report the short buffer, and ship a lower `unres_qlen_bytes` | The report is built. Alone it fixes nothing in a container, which cannot set either value |
| Send no data to unreachable peers | Measured as insufficient: consensus messages and probes fill the queues too |
| A socket for each peer on the subnet | Not built. It needs a shared port, and splits each `sendmmsg` by peer |
| `IP_RECVERR`, and a backoff for the peer | Not built. The first error comes after the 3 s in which the buffer is full |
| Read the kernel's neighbor table while the buffer is over a quarter full, and drop the packets for unresolved addresses | Chosen. It keeps no state about peers, and drops only what the kernel could not have sent |

It costs one `ioctl` for each write of up to 32 packets, and one table dump in 10 ms while the buffer is that full. Below a quarter all packets go out, so address resolution is retried.

**Test.** `TestStoppedHostsOnTheSubnetBlockNoOtherPacket` has 100 absent hosts. Without the filter, its write failed with `EAGAIN` in round 36 of 150.
