# What the fixes of 0.4.0 cost

Each file in [bugs](bugs) records its fix's cost in availability, formats and protocol, and [the changelog](../CHANGELOG.md) lists those that users meet.
This one has the measurements of the commit path.

`bin/twofold bench checkin --rate RATE --duration 15` ran on a virtual machine with 32 AMD EPYC cores, three times for each commit, alternating with 0.3.0 (`9f7355ed`).
Every run passed its audit, without an election.

## On a quiet host

Every run held its rate, and no check-in failed. `9bda9f46` has all the fixes.

| Rate | Commit | p50, ms | p99, ms | Cores | Read-only p50, ms | Read-only p99, ms | Steal, core-seconds |
|---|---|---|---|---|---|---|---|
| 40,000 | 0.3.0 | 6.6, 5.8, 5.5 | 17.2, 11.1, 11.7 | 9.4, 8.8, 8.7 | 5.4, 4.7, 4.4 | 14.6, 9.1, 9.3 | 0.3, 0.1, 0.1 |
| 40,000 | `9bda9f46` | 6.1, 5.9, 6.0 | 11.6, 11.2, 11.3 | 9.0, 9.0, 9.0 | 5.6, 5.4, 5.5 | 10.2, 9.9, 10.0 | 0.1, 0.1, 0.1 |
| 250,000 | 0.3.0 | 14.5, 13.5, 12.5 | 32.3, 22.4, 22.3 | 17.2, 15.3, 15.4 | 13.9, 13.3, 11.9 | 30.2, 22.1, 23.0 | 0.8, 0.1, 0.1 |
| 250,000 | `9bda9f46` | 14.6, 14.9, 14.4 | 27.3, 31.9, 25.1 | 18.7, 17.2, 16.5 | 16.3, 16.2, 15.6 | 28.9, 33.8, 27.0 | 2.6, 0.4, 0.2 |

By the median runs, a check-in at 40,000 a second costs the same. At 250,000 its p50 is 1.1 ms longer and its p99 4.9 ms, on 1.8 more cores, although the ranges overlap.
Which fixes cause that was not measured. A read-only transaction, which now confirms its coordinator's term, takes 0.8 and 2.9 ms longer.

Before the last memory limits and the limit for congested shards:

| Rate | Commit | p50, ms | p99, ms | Cores | Read-only p50, ms | Read-only p99, ms | Steal, core-seconds |
|---|---|---|---|---|---|---|---|
| 40,000 | 0.3.0 | 6.5, 5.8, 6.0 | 14.8, 11.7, 11.8 | 9.1, 8.8, 8.9 | 5.2, 4.6, 4.9 | 12.2, 9.0, 9.3 | 2.5, 0.1, 0.1 |
| 40,000 | `e837e5af` | 6.2, 5.8, 6.2 | 13.6, 11.3, 12.0 | 9.0, 8.8, 9.0 | 5.6, 5.2, 5.7 | 11.7, 10.4, 10.5 | 0.7, 0.1, 0.1 |
| 250,000 | 0.3.0 | 21.0, 13.3, 15.3 | 55.3, 22.9, 31.2 | 17.1, 16.1, 16.0 | 19.1, 12.4, 15.0 | 50.4, 21.1, 29.2 | 34.8, 0.3, 4.3 |
| 250,000 | `e837e5af` | 14.7, 14.8, 15.3 | 25.9, 29.3, 30.6 | 16.0, 16.6, 16.6 | 16.3, 15.9, 16.4 | 27.8, 31.2, 31.0 | 0.6, 0.4, 4.6 |

An earlier comparison, with fewer of the fixes, had under one core-second of steal in each run:

| Rate | Commit | p50, ms | p99, ms | Cores | Read-only p50, ms | Read-only p99, ms |
|---|---|---|---|---|---|---|
| 40,000 | 0.3.0 | 5.9, 5.8, 5.8 | 15.4, 11.5, 11.9 | 9.2, 9.0, 8.9 | 4.8, 4.8, 4.7 | 13.3, 9.2, 9.6 |
| 40,000 | `01a0ec2a` | 6.3, 6.0, 5.8 | 12.2, 11.2, 11.5 | 9.0, 8.9, 8.7 | 5.7, 5.5, 5.3 | 11.0, 10.0, 9.8 |
| 250,000 | 0.3.0 | 14.0, 13.6, 13.3 | 33.5, 23.2, 24.1 | 17.5, 14.8, 15.4 | 13.6, 13.2, 13.2 | 32.8, 23.3, 25.0 |
| 250,000 | `01a0ec2a` | 13.6, 15.1, 14.1 | 24.2, 25.7, 24.2 | 16.2, 16.2, 15.4 | 14.7, 16.6, 14.8 | 25.0, 27.5, 25.5 |

## On a busy host

This comparison is inconclusive, because the host was busy during its first three runs, and latency followed the steal.

| Rate | Commit | p50, ms | p99, ms | Cores | Read-only p50, ms | Read-only p99, ms | Steal, core-seconds |
|---|---|---|---|---|---|---|---|
| 40,000 | 0.3.0 | 16.3, 16.5, 5.6 | 65.0, 52.2, 12.1 | 7.9, 7.3, 8.8 | 12.4, 12.1, 4.5 | 60.2, 45.3, 9.8 | 93, 85, 0.1 |
| 40,000 | `4df28b88` | 26.0, 6.3, 6.1 | 86.5, 17.2, 13.0 | 7.5, 9.0, 8.8 | 22.0, 5.7, 5.5 | 82.4, 15.8, 11.3 | 119, 1.6, 0.9 |
| 250,000 | 0.3.0 | 260, 45.1, 13.2 | 713, 101, 33.0 | 11.9, 16.1, 15.6 | 260, 42.8, 13.1 | 717, 103, 32.1 | 247, 132, 2.2 |
| 250,000 | `4df28b88` | 160, 13.8, 15.2 | 913, 26.9, 112.6 | 15.5, 16.1, 18.5 | 173, 14.7, 17.0 | 918, 28.3, 117.8 | 184, 0.1, 11 |

In the first runs at 250,000 a second, 1,411,836 check-ins failed on 0.3.0 and 323,917 on `4df28b88`. None failed in the others.

A comparison with `654cb206` was inconclusive too: its steal ranged from 2 to 141 core-seconds.
