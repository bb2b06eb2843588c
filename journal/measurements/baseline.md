# Baseline

The baseline is the first commit on which `scenarios/smoke.json` passes, and `wan-64` and
`jitter-64` end with no violation, every valid transfer certified and a mean interval within 2%
of 2 s. That commit is `b24a1ed`, the first with the scenario runner, tagged `baseline`. It met
the definition in all six runs on a dedicated machine. Its smoke run was on a shared machine,
where its `jitter-64` run collapsed (see the last section).

| Role | Commit |
| --- | --- |
| Baseline | `b24a1ed02bcbfb8fabd9b54280b5fe1df199b9ae` |
| Candidate | `22aa8dc71111b4d0202dca5c628640950171f825` |

Commits in between were not measured.

## Method

Measured on 2027-01-08 on a 32-vCPU virtual machine (AMD EPYC) that ran nothing else, a fresh one
for each scenario. Its physical host had other tenants. The commits alternated, three runs each,
with no warm-up run. The scenario files are identical in both commits.

```sh
go build -o bin/ ./cmd/dovetail-lab
bin/dovetail-lab run scenarios/jitter-64.json 2>&1 | grep -v await | head -n 14 | cut -c1-170
bin/dovetail-lab run scenarios/wan-64.json 2>&1 | grep -v await | head -n 14 | cut -c1-170
```

The tables list every run in execution order. Latencies and intervals are in milliseconds. Cores
is the mean per validator, and MiB is the maximum resident memory of any validator. Received and
written are a validator's bytes per payload byte. vCPU wait is the total time that the virtual
CPUs waited for physical ones.

## jitter-64

| Commit | Run | p50 | p99 | Mean interval | Max interval | Certified / offered | Violations | Cores | MiB | Received | Written | Machine CPU | vCPU wait (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `b24a1ed` | 1 | 2,944 | 4,048 | 2,000 | 2,136 | 480,078 / 480,078 | 0 | 0.234 | 248 | 1.77 | 1.29 | 52% | 58.9 |
| `22aa8dc` | 1 | 2,721 | 3,776 | 2,000 | 2,126 | 480,078 / 480,078 | 0 | 0.194 | 251 | 1.89 | 1.28 | 42% | 1.4 |
| `b24a1ed` | 2 | 2,906 | 4,013 | 2,000 | 2,162 | 480,078 / 480,078 | 0 | 0.205 | 214 | 1.77 | 1.29 | 44% | 3.3 |
| `22aa8dc` | 2 | 2,727 | 3,775 | 2,000 | 2,105 | 480,078 / 480,078 | 0 | 0.196 | 257 | 1.89 | 1.28 | 42% | 1.4 |
| `b24a1ed` | 3 | 2,909 | 4,012 | 2,000 | 2,090 | 480,078 / 480,078 | 0 | 0.207 | 224 | 1.77 | 1.29 | 45% | 3.4 |
| `22aa8dc` | 3 | 2,729 | 3,784 | 2,001 | 2,124 | 480,078 / 480,078 | 0 | 0.202 | 249 | 1.89 | 1.29 | 44% | 8.9 |

The median p99 fell from 4,013 ms to 3,776 ms (5.9%), and the ranges do not overlap. The
candidate receives 7% more bytes, and its median memory is 251 MiB against 224 MiB.

## wan-64

| Commit | Run | p50 | p99 | Mean interval | Max interval | Certified / offered | Violations | Cores | MiB | Received | Written | Machine CPU | vCPU wait (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `b24a1ed` | 1 | 1,506 | 2,531 | 2,000 | 2,164 | 479,407 / 479,407 | 0 | 0.216 | 205 | 1.39 | 1.30 | 47% | 11.2 |
| `22aa8dc` | 1 | 1,802 | **27,722** | **1,958** | 9,084 | 479,407 / 479,407 | 0 | 0.240 | 368 | 1.45 | 1.30 | 54% | 45.5 |
| `b24a1ed` | 2 | 1,462 | 2,502 | 1,993 | 2,124 | 479,407 / 479,407 | 0 | 0.194 | 200 | 1.39 | 1.29 | 42% | 3.5 |
| `22aa8dc` | 2 | 1,461 | 2,476 | 2,000 | 2,154 | 479,407 / 479,407 | 0 | 0.187 | 207 | 1.37 | 1.29 | 41% | 2.9 |
| `b24a1ed` | 3 | 1,442 | 2,457 | 1,998 | 2,141 | 479,407 / 479,407 | 0 | 0.180 | 209 | 1.39 | 1.29 | 39% | 1.2 |
| `22aa8dc` | 3 | 1,434 | 2,448 | 1,999 | 2,276 | 479,407 / 479,407 | 0 | 0.174 | 200 | 1.38 | 1.29 | 38% | 1.8 |

The median p99 is 2,502 ms for the baseline and 2,476 ms for the candidate. The latter is inside
the baseline's range, so these runs show no gain.

The candidate's run 1 does not meet the definition: its mean interval is 2.1% below 2 s. It took
199 s of wall time against 147 to 148 s for the others, and reported a negative
`proposed_to_certified` p50 (-50,546 ms). That suggests a pause of the virtual machine or a clock
step of about 50 s, but the cause was not established and a defect in the candidate is not
excluded. The baseline's run 2 also reported a negative p50 for that phase (-118 ms).

## Earlier runs of b24a1ed on a shared machine

This machine ran other heavy jobs at the same time.

| Scenario | Result |
| --- | --- |
| `smoke` | Passed: p99 2,554 ms |
| `wan-64` | Passed: 479,407 of 479,407 certified, mean interval 2,001 ms, p99 5,116 ms, 784 MiB |
| `jitter-64` | Collapsed: 134,519 of 480,078 certified |

The collapse led to the congestion control of `eff4a33`.

## 1129dce against the baseline

The same method, three alternating runs each. All 18 runs certified every transfer with no violation.

| Scenario | p99 of `b24a1ed` | p99 of `1129dce` | Median cores | Median MiB |
| --- | --- | --- | --- | --- |
| `wan-64` | 2,506, 2,471, 2,464 | 2,442, 2,460, 2,469 | 0.200, 0.180 | 210, 172 |
| `jitter-64` | 4,073, 4,031, 4,032 | 3,650, 3,645, 3,658 | 0.211, 0.197 | 239, 200 |
| `peak-failure-64`, during the kill | 2,968, 2,904, 3,325 | 2,982, 2,722, 3,054 | 0.191, 0.173 | 277, 229 |

Only `jitter-64` gains in latency, by 9.5%, and it receives 6.6% more bytes for that. `wan-64` was already within 4% of
its floor. The baseline's first `peak-failure-64` run waited 217 s for its physical CPUs.
