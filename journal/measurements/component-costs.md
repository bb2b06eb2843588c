# Cost of observers, HSM keys and the sending rate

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
