# The check-in on releases 0.3.0 and 0.4.0

`bin/twofold bench checkin` on one virtual machine of 32 AMD EPYC cores, with three runs in each cell.

These runs of 15 s are of 0.4.0 (`9bda9f46`). No check-in failed. [The journal](cost-of-the-fixes.md) compares them with 0.3.0, and has worse runs on a busy host.

| Offered/s | p50 ms | p99 ms | p99.9 ms | Read-only p50 ms | Read-only p99 ms | Cores | Steal, core-seconds |
|--:|---|---|---|---|---|---|---|
| 40,000 | 6.1, 5.9, 6.0 | 12, 11, 11 | 21, 16, 17 | 5.6, 5.4, 5.5 | 10, 10, 10 | 9.0, 9.0, 9.0 | 0 |
| 250,000 | 15, 15, 14 | 27, 32, 25 | 36, 52, 36 | 16, 16, 16 | 29, 34, 27 | 18.7, 17.2, 16.5 | 3, 0, 0 |

Except for the first target, the figures below were not measured again on 0.4.0. Before each run of the next table, a short test had to show little steal, and the machine's memory
was touched once. At 200,000 and 300,000/s, commit `9bf92115` alternated with release 0.2.0 (`b9afd50`), which does not report steal. The last row is from `a43394cc`.

| Offered/s | Seconds | Code | Failed | p50 ms | p99 ms | p99.9 ms | Cores | Steal, core-seconds |
|--:|--:|---|---|---|---|---|---|---|
| 200,000 | 60 | 0.3.0 | 0 | 12, 12, 12 | 19, 20, 18 | 24, 27, 23 | 11.8, 11.7, 11.6 | 0 |
| | 60 | 0.2.0 | 0 | 19, 18, 18 | 42, 37, 37 | 70, 59, 57 | 22.1, 20.7, 21.6 | |
| 300,000 | 60 | 0.3.0 | 0 | 16, 15, 14 | 25, 27, 24 | 35, 36, 31 | 16.8, 17.0, 16.9 | 1 |
| | 15 | 0.2.0 | 0, 7%, 15% | 37, 154, 163 | 162, 782, 856 | 249; 1,401; 1,581 | 25.0, 25.8, 26.0 | |
| 400,000 | 300 | 0.3.0 | 5.1%, 0.10%, 0.26% | 41, 28, 28 | 807, 434, 344 | 2,032; 1,253; 1,597 | 22.6, 23.5, 23.7 | 588, 27, 37 |

At 300,000/s a check-in costs 56 µs of CPU, 8.6 KiB of allocation and 1,390 bytes of disk writes. Runs of a minute include little compaction.
At 400,000/s a typical second has a p99 of 40 to 60 ms, but threads queue for a core once about 23 are busy, and a backlog then drains slowly;
[the journal](threads.md) has the evidence. Two runs of 5 minutes at 340,000/s, on a busy host with over 600 core-seconds of steal each, failed nothing and had a p99 of 71 and 86 ms.
