# What the fixes of 0.7.0 cost

Each file in [bugs](bugs) records its fix's cost in availability, formats and protocol. This one has the measurements of the commit path.

`bin/twofold bench checkin --rate RATE --duration 20` ran on a virtual machine with 32 AMD EPYC cores and nothing else, three times for each commit, alternating with 0.6.0 (`1feb9918`).
Every run held its rate and passed its audit, without a failed check-in or an election.

On the check-in's path, `3ffad938` has SHA-256 fingerprints, a reading of the clock for each request to a participant, and the limit on what a write group logs.

| Rate | Commit | p50, ms | p99, ms | Cores | CPU for each commit, µs | Steal, core-seconds |
|---|---|---|---|---|---|---|
| 40,000 | 0.6.0 | 7.5, 6.4, 6.4 | 16.6, 12.6, 12.7 | 10.3, 9.0, 9.0 | 257, 224, 225 | 0.2, 0.1, 0.1 |
| 40,000 | `3ffad938` | 8.0, 6.6, 7.0 | 14.8, 12.2, 13.4 | 9.8, 9.1, 9.3 | 245, 228, 231 | 0.1, 0.1, 0.1 |
| 300,000 | 0.6.0 | 22.1, 22.0, 19.2 | 129.5, 51.2, 33.8 | 23.8, 21.4, 21.5 | 79, 71, 72 | 0.9, 0.3, 0.4 |
| 300,000 | `3ffad938` | 19.6, 18.8, 23.7 | 36.1, 49.4, 45.3 | 21.0, 22.0, 22.9 | 70, 73, 76 | 0.2, 0.4, 0.9 |

Each median of `3ffad938` lies within the range of 0.6.0. The median CPU time is 3% and 2% higher, which three runs cannot tell from noise.

A second series, against `1d18cef6`, adds the voters' positions in each Commit message and the changes to scans and large adds. Its host was shared, as its steal shows. No check-in failed.

| Rate | Commit | p50, ms | p99, ms | CPU for each commit, µs | Network bytes for each commit | Steal, core-seconds |
|---|---|---|---|---|---|---|
| 40,000 | 0.6.0 | 7.6, 8.5, 7.3 | 16.4, 16.3, 14.5 | 236, 231, 226 | 2,189; 2,141; 2,218 | 3, 7, 0.6 |
| 40,000 | `1d18cef6` | 10.8, 7.3, 7.4 | 25.2, 14.5, 14.3 | 224, 229, 232 | 2,129; 2,331; 2,332 | 28, 0.7, 0.4 |
| 300,000 | 0.6.0 | 60, 59, 24 | 309, 199, 45 | 73, 73, 70 | 1,353; 1,354; 1,390 | 99, 82, 15 |
| 300,000 | `1d18cef6` | 44, 30, 22 | 112, 59, 48 | 73, 75, 72 | 1,402; 1,427; 1,456 | 73, 44, 7 |

The latencies follow the steal, not the commit. The pair with the least steal has 2 to 3% more CPU time and 5% more network bytes.

A third series, against `f24a0ca8`, adds the other voters to each prepare. Its host was quiet. No check-in failed, and there was no election.

| Rate | Commit | p50, ms | p99, ms | CPU for each commit, µs | Log bytes for each commit | Network bytes for each commit |
|---|---|---|---|---|---|---|
| 40,000 | 0.6.0 | 7.6, 7.0, 6.3 | 26.4, 13.5, 12.7 | 241, 226, 222 | 1,680; 1,727; 1,761 | 2,187; 2,244; 2,293 |
| 40,000 | `f24a0ca8` | 6.9, 6.6, 6.0 | 13.6, 12.8, 11.9 | 226, 223, 219 | 1,864; 1,884; 1,908 | 2,407; 2,435; 2,469 |
| 300,000 | 0.6.0 | 19.8, 18.2, 18.6 | 69.1, 32.5, 39.4 | 77, 61, 66 | 967; 976; 976 | 1,406; 1,413; 1,414 |
| 300,000 | `f24a0ca8` | 21.6, 20.2, 20.5 | 39.4, 35.8, 37.6 | 74, 71, 71 | 1,045; 1,055; 1,052 | 1,503; 1,512; 1,509 |

By the medians, all fixes together cost 8 to 9% more log bytes and 7 to 9% more network bytes. At 300,000/s they cost 8% more CPU time and 2 ms at the median; at 40,000/s neither is above the noise.

## `exclusive`, and the databases

The same method at 40,000/s, against `a41cb914`. The second workload is `checkin` with `--row-store` and `--document-store` from `bin/databases start`. This host was shared, as its steal shows. Every audit passed, and there was no election.

| Workload | Commit | Failed | p50, ms | p99, ms | CPU for each commit, µs | Steal, core-seconds |
|---|---|---|---|---|---|---|
| `exclusive` | 0.6.0 | 96,607; 230,062; 41,768 | 1,044; 2,228; 868 | 8,782; 9,765; 8,585 | 655, 776, 568 | 29, 86, 4 |
| `exclusive` | `a41cb914` | 219,758; 81,883; 0 | 2,425; 983; 13 | 9,896; 8,716; 132 | 714, 613, 434 | 82, 18, 3 |
| Databases | 0.6.0 | 0 | 25, 15, 12 | 66, 37, 29 | 305, 310, 291 | 69, 9, 0.1 |
| Databases | `a41cb914` | 0 | 22, 15, 13 | 56, 35, 31 | 313, 318, 307 | 51, 1, 0.1 |

**`exclusive` did not hold its rate in five of the six runs**, on either commit, and the failures follow the steal. So these runs cannot show a cost, but they show that its convoy remains once the machine has a little less capacity.
On the databases the median CPU time is 3% higher, and 5% in the pair without steal.

A last series, against `8bfd458f`, had far more steal. Every audit passed. The first run of 0.6.0 on the databases had six elections, and the others none.

| Workload | Commit | Failed | p50, ms | p99, ms | CPU for each commit, µs | Steal, core-seconds |
|---|---|---|---|---|---|---|
| `exclusive` | 0.6.0 | 484,149; 20,032; 25,090 | 4,751; 840; 836 | 9,896; 8,454; 8,454 | 1,594; 577; 546 | 209, 8, 0.3 |
| `exclusive` | `8bfd458f` | 323,315; 423,025; 134,191 | 3,293; 3,391; 1,393 | 9,765; 9,961; 9,765 | 970; 1,102; 706 | 105, 148, 64 |
| Databases | 0.6.0 | 80,828; 0; 0 | 336, 46, 22 | 8,192; 161; 73 | 337, 287, 297 | 224, 145, 69 |
| Databases | `8bfd458f` | 0 | 24, 31, 64 | 120; 1,581; 3,555 | 315, 337, 328 | 67, 51, 110 |

`exclusive` held its rate in none of the six runs, and its failures again rise with the steal, so they neither show nor exclude a cost.
On the databases the median CPU time is 10% higher, and two runs of `8bfd458f` had a p99 of seconds, for an unknown cause. So that workload ran again, against `b70f170d`, without a failure or an election:

| Commit | p50, ms | p99, ms | CPU for each commit, µs | Steal, core-seconds |
|---|---|---|---|---|
| 0.6.0 | 17, 26, 16 | 42, 154, 65 | 316, 315, 311 | 18, 69, 15 |
| `b70f170d` | 17, 18, 18 | 152, 77, 118 | 312, 321, 333 | 47, 25, 21 |

Here the median CPU time is 2% higher. On both commits the p99 of a calm second is about 33 ms, and a few slow seconds decide that of the run.

The fixes were timed only together.
