# Costs of observers, HSM keys, the sending rate and the connector

The manual has a summary of each table.

## Observers

One validator, one observer and the load share three cores of a busy AMD EPYC host, on loopback. The load is 20,000 transfers/s of 500 bytes, signed in hundreds, for 10 s
with 250 ms rounds. The lag is the time from the validator's showing a height to the observer's. Ranges cover three runs.

```sh
go test ./e2e -run '^$' -bench Observer -benchtime 1x
```

| Observer | Lag, median and p99 | Its CPU time a transfer | The validator's | The payer's p99 wait |
| --- | --- | --- | --- | --- |
| None | | | 22 to 25 µs | 0.64 to 0.67 s |
| Following | 38 to 42 ms; 58 to 77 ms | 8 to 9 µs | 24 to 25 µs | 0.54 to 0.56 s |
| Paused | | | 23 to 24 µs | 0.55 to 0.57 s |
| Also taking the submissions | 37 to 50 ms; 61 to 127 ms | 24 to 28 µs | 23 to 26 µs | 0.60 to 0.63 s |

An observer downloads each transfer once, so at that load it takes about 80 Mbit/s of a validator's link. Keep it on the validators' LAN.

## Keys in an HSM

SoftHSM 2.6 signs 2,500 times a second on one core. These runs of 12 s had the connector, 4 validators with 2 s rounds and the load on 3 Xeon cores. Every payment settled once.

```sh
go test ./e2e -run '^$' -bench 'Connector$/JSON$' -benchtime 1x -connector-duration 12s -connector-percent 20 -connector-hsm
```

| 4,000 JSON payments/s | Runs | CPU time for each payment | p99 |
| --- | --- | --- | --- |
| Key file | 3 | 122 to 133 µs | 2.8 to 2.9 s |
| SoftHSM | 3 | 131 to 152 µs | 2.8 to 3.0 s |
| With `-connector-hsm-outage 3s` | 1 | 190 µs | 5.6 s |

## Sending rate

`go test ./internal/validator/transport -run SendingRate -v -fast-links` offers more than a modelled link carries, in virtual time:

| Link | Carried, with at most 10 ms of jitter | With 300 ms of jitter and 1% loss |
| --- | --- | --- |
| 100 Mbit/s | 94 to 96% | 90 to 93% |
| 200 to 400 Mbit/s | 94 to 98% | 75 to 98% |
| 1 Gbit/s | Not measured | 66 to 98% |
| 10 Gbit/s | 93 to 95% | 85 to 97% |

Each figure covers two seconds, 3 to 6 s after the first backlog. The link drops no packet, and a vote waits in it for at most 200 ms.

## Connector

The figures are for one connector with `--audit-dir` on 3 cores of a 32-core AMD EPYC host, with 256 HTTP/2 connections, and 4 validators with 2 s rounds. Every payment settled once.

```sh
taskset -c 3-31 go test ./e2e -run '^$' -bench 'Connector$' -benchtime 1x -connector-duration 12s
go test ./e2e -run '^$' -bench 'ConnectorMemory|ConnectorRoutes' -benchtime 1x
```

| Offered | Runs | CPU time for each payment | Peak memory | p99 | Missed target |
| --- | --- | --- | --- | --- | --- |
| 20,000 JSON payments/s, one in each request | 5 | 106 to 138 µs | 530 to 700 MiB | 3.3, 4.3, 3.1, 3.1, 3.2 s | p99 of 3.5 s, in one run that filled the budget |
| The same in batches of 100 | 1 | 56 µs | 640 MiB | 3.1 s | |
| 4,000 pacs.008/s of 3.2 KB, one in each request | 1 | 600 µs | 390 MiB | 3.0 s | |

Six kinds of flood on a halted ledger, such as 200,000 payments in 10 s or 300 stalled uploads, took at most 909 MiB, and no refusal took over 0.9 s.
The treasury reads take 1.4 to 2.4 ms, and up to 38 ms for 1,000 entries.

## ISO 20022 routes

One run of `go test ./e2e -run '^$' -bench ISO20022Routes -benchtime 1x`, with four firms and 2 s rounds, on 3 cores of a loaded AMD EPYC host.

| Request | Time for 1 | Time for 5,000 | Connector's CPU time for 5,000 |
| --- | --- | --- | --- |
| pacs.009 | 2.2 s | 4.1 s | 0.9 s |
| pacs.004 | 2.4 s | 4.9 s | 3.7 s |
| pacs.028 by `UETR` | 3 to 11 ms | 0.9 to 1.5 s | 1.1 to 1.9 s |
| camt.052 | 4 ms | 0.3 s | 0.5 s |

`-bench InstantPayments/Pages -connector-duration 10s` offers 2,000 instant payments/s, of which the payee accepts 90%, rejects 5% and ignores 5%. The validators, connectors and load share the 3 cores, over loopback.
Each connector takes 0.4 to 0.5 ms of CPU time for a payment. The answered ones have a p99 of 1.1 to 1.3 s with 250 ms rounds (three runs), and 5.0 s with 2 s rounds (one run).

A status request by `UETR` takes one read of the firm's own validator, or four for each firm at another firm's. Beyond 512 open ones, or 128 that wait for the archive or the index, the next gets 503 with `overloaded` at once; a message counts for up to 8. Their rates and those of receiving are measured apart.
Without the position of the firm's own payment, a final status needs a validator that is current. Another firm's validator also needs its archive.


## A connector's reads

```sh
taskset -c 3-31 go test ./e2e -run '^$' -bench ConnectorReads -benchtime 1x
```

The connector has 3 cores and a 20 ms round trip to its validator, and its caller is on loopback. The ranges are of three runs, with 4 firms and pacs.008 of 0.9 KB.

| Load | Messages/s | Connector's CPU time for each | p99 |
| --- | --- | --- | --- |
| One consumer of `/v1/iso20022/incoming` | 5,600 to 7,600 | 140 to 180 µs | |
| The same with `limit=1000` | 13,400 to 14,700 | 80 µs | |
| 4,000 pacs.028/s, of the payer or the payee | All | 340 to 420 µs | 43 to 47 ms |
| 20,000 pacs.028/s on one connection | 8,600 to 11,900; the rest are refused | 240 to 340 µs | 95 to 530 ms, and 35 to 460 ms for a refusal |

In one run each, messages of 3 KB arrive at 5,100/s and 5,800/s (`-read-invoices 11`), and with 60 firms up to 0.6% of 4,000 pacs.028/s are refused (`-read-validators 60`).
