# What the fixes of 0.4.0 cost

Each file in [bugs](bugs) records its fix's cost in availability, formats and protocol. This one has the measurements of the commit path.

## The check-in at 40,000 a second

`bin/twofold bench checkin --rate 40000 --duration 20` on a virtual machine with 32 AMD EPYC cores, alternating between the commits. All six runs passed their audit.

| Commit | Steal, core-seconds | Cores | Mean document vote, ms | Read-only p50, ms | Read-only p99, ms |
|---|---|---|---|---|---|
| `9f7355ed` (0.3.0) | 2, 25, 134 | 9.1, 9.2, 7.8 | 3.1, 4.5, 12.6 | 5.2, 6.8, 17.8 | 12, 23, 69 |
| `654cb206` | 101, 55, 141 | 7.7, 8.6, 7.5 | 7.5, 6.6, 11.9 | 12.1, 9.3, 20.6 | 51, 50, 59 |

The comparison is inconclusive: latency followed the steal, which differed by a factor of 60 between runs. Only the third pair had similar steal. In it the votes took
the same time, and a read-only transaction, which now confirms its coordinator's term, took 2.8 ms longer. The check-ins' own percentiles were not recorded.
