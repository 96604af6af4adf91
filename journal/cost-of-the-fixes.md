# What the fixes of 0.4.0 cost

Each file in [bugs](bugs) records its fix's cost in availability, formats and protocol. This one has the measurements of the commit path.

`bin/twofold bench checkin --rate RATE --duration 15` ran on a virtual machine with 32 AMD EPYC cores, three times for each commit, alternating.
Every run held its rate and passed its audit, with no failed check-in, no election, and under one core-second of steal.

| Rate | Commit | p50, ms | p99, ms | Cores | Read-only p50, ms | Read-only p99, ms |
|---|---|---|---|---|---|---|
| 40,000 | `9f7355ed` (0.3.0) | 5.9, 5.8, 5.8 | 15.4, 11.5, 11.9 | 9.2, 9.0, 8.9 | 4.8, 4.8, 4.7 | 13.3, 9.2, 9.6 |
| 40,000 | `01a0ec2a` | 6.3, 6.0, 5.8 | 12.2, 11.2, 11.5 | 9.0, 8.9, 8.7 | 5.7, 5.5, 5.3 | 11.0, 10.0, 9.8 |
| 250,000 | `9f7355ed` | 14.0, 13.6, 13.3 | 33.5, 23.2, 24.1 | 17.5, 14.8, 15.4 | 13.6, 13.2, 13.2 | 32.8, 23.3, 25.0 |
| 250,000 | `01a0ec2a` | 13.6, 15.1, 14.1 | 24.2, 25.7, 24.2 | 16.2, 16.2, 15.4 | 14.7, 16.6, 14.8 | 25.0, 27.5, 25.5 |

The check-ins' ranges overlap. A read-only transaction, which now confirms its coordinator's term, takes 0.7 ms longer at 40,000 a second, and 1.6 ms at 250,000, by the median runs.

An earlier comparison, with `654cb206`, was inconclusive: its steal ranged from 2 to 141 core-seconds, and latency followed it.
