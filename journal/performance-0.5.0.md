# The figures of release 0.5.0

[Performance](../docs/reference/performance.md) has the current ones.

## The check-in

`bin/twofold bench checkin --rate RATE --duration SECONDS`, with default settings and warm-up. Each cell has three runs in order, and every audit passed.
The machine is virtual, with 32 AMD EPYC cores, and runs the load generator and all 9 nodes.

At 40,000/s for 12 s, `4f8d4a1e` alternated with release 0.4.0. No check-in failed.

| Code | p50 ms | p99 ms | p99.9 ms | Cores | Steal, core-seconds |
|---|---|---|---|---|---|
| 0.5.0 | 7.7, 7.2, 7.8 | 17, 15, 15 | 23, 20, 22 | 10.0, 9.8, 10.1 | 1, 0, 0 |
| 0.5.0 with `TWOFOLD_NODE_LOOPS=2` | 7.1, 6.7, 6.5 | 15, 13, 13 | 20, 18, 18 | 9.4, 9.5, 9.2 | 0 |
| 0.4.0 | 7.6, 6.5, 6.7 | 18, 13, 12 | 26, 18, 18 | 9.6, 9.2, 9.3 | 4, 0, 0 |

The higher rates are single runs of 15 s of 0.5.0, after a warm-up of 30 to 34 s. They did not alternate with 0.4.0, and their hosts differed. [The journal](saturation.md) has the profile, and runs with more steal.

| Offered/s | Replicas | Commit | Failed | p50 ms | p99 ms | Cores | Steal, core-seconds |
|--:|--:|---|---|---|---|---|---|
| 350,000 | 3 | `6fe5bc08`, `99bf947b` twice | 0, 0, 0.6% | 24, 35, 44 | 55, 112, 243 | 22.9, 23.6, 23.9 | 0, 15, 14 |
| 400,000 | 3 | `6fe5bc08` | 0 | 42 | 268 | 24.3 | 0 |
| 200,000 | 5 | `99bf947b` | 0 | 49 | 696 | 25.3 | 15 |

`6fe5bc08` ran with `TWOFOLD_NODE_LOOPS=3`, which is now the default on this machine.

[The journal](performance-0.3.0-and-0.4.0.md) has the earlier releases' figures, with runs of up to 5 minutes.

## Overload, exclusive locks and outages

`dc008f42` alternated with release 0.4.0, which lacks the last two workloads. Steal was under 4 core-seconds, but for the first `exclusive` run of 0.5.0, with 33. Every audit passed.

| `bin/twofold bench` | Figure | 0.5.0 | 0.4.0 |
|---|---|---|---|
| `overload --rate 300000 --warm-up 25 --duration 10` | Thousand commits/s, of 600 offered | 348, 353, 328 | 330, 397, 364 |
| `exclusive --rate 40000 --warm-up 22 --duration 15` | Failed; p99 ms | 16%, 0, 0; 9,765, 72, 53 | 20%, 13%, 10%; 8,651 to 9,765 |
| `conditional --rate 200000 --warm-up 33 --duration 12` | p99 ms, none failed | 55, 56, 56 | |
| `outage --fault pause --rate 40000 --duration 24` | Seconds until new check-ins are normal | 3.7, 3.5, 3.4 | |
| | Seconds to resolve 1,000 ids | 0.1, 0.2, 0.3 | |
| | Seconds until the backlog is gone | 8.4, 7.5, 5.6 | |

One run each of `outage --fault kill --rate 40000 --duration 38` at `d1ccde97` took 16.5, 6.6 and 21.7 s for those three, and 12.3, 5.5 and 17.2 s after `bin/train`.

## Maintenance

One run of `bench maintenance --rate 40000 --duration 28` at `d1ccde97`, with 15 to 18 nodes and about 770 core-seconds of steal in 7 minutes. None of 12 million check-ins failed.
The restore took 37 s and lacked the last 2.1 s. After their redelivery, the audit passed.

| Event | Seconds | Within 1 s | p99 ms | Maximum ms |
|---|--:|--:|--:|--:|
| None | 28 | 99.996% | 651 | 1,614 |
| Rolling restart | 160 | 99.93% | 504 | 1,712 |
| More nodes | 58 | 99.986% | 479 | 1,589 |
| Three splits | 5 | 99.71% | 578 | 1,655 |
| Replaced disk | 14 | 100% | 330 | 934 |
| Two nodes lost | 10 | 100% | 311 | 500 |
| A zone cut off | 10 | 99.82% | 659 | 1,606 |

## PostgreSQL and MongoDB

The same machine also runs one server of each from `bin/databases start` (PostgreSQL 15, MongoDB 8.3). One run each of `bench checkin --warm-up 25 --duration 15` at `9e357d50`; every audit passed.
So early, most check-ins must first read their rows and their document. [The journal](database-speed.md) has more runs.

| Offered/s | Committed/s | Failed | p50 ms | p99 ms | Highest flush lag, s | Cores: Twofold, MongoDB, PostgreSQL | Steal, core-seconds |
|--:|--:|--:|--:|--:|---|---|--:|
| 40,000 | 39,968 | 0 | 21 | 53 | 0.5 | 12.8, 6.5, 1.3 | 32 |
| 60,000 | 62,683 | 0 | 29 | 1,589 | 4.1, and 0.5 once the warm-up's backlog was gone | 14.3, 9.1, 1.9 | 3 |
| 80,000 | 73,689 | 6% | 184 | 4,817 | 5.3 | 15.9, 8.9, 2.2 | 2 |

## Rules on busy rows

`bin/twofold bench WORKLOAD --rate RATE --duration 15 --warm-up 22` on the same machine, at `34e152d9`. Each row is a single run, and every audit passed.

| Workload | Offered/s | Failed | p50 ms | p99 ms | Cores |
|---|--:|---|---|---|---|
| `hot-row` | 40,000 | 0 | 8.4 | 19 | 7.7 |
| `hot-row --coordinator-shards 36` | 40,000 | 0 | 7.6 | 19 | 7.1 |
| `hot-row-unsalted` | 40,000 | 0 | 53 | 99 | 7.3 |

## The cost of a check-in

`taskset -c 0-3 bin/experiment CheckinCost` runs the nine nodes and the generator in one process. Three alternating runs; the host was busy during the first of `6835b8b` and the first two of `a43394cc`:

| Code | CPU µs | KiB allocated | Of which by the nodes |
|---|---|---|---|
| With flat transaction state (`a43394cc`) | 81, 83, 50 | 7.8 | 6.3 |
| Before it (`6835b8b`) | 121, 79, 72 | 23 | 20 |
