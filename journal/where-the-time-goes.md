# Where a check-in's time goes

The main job at full size is 40,000 check-ins a second for 2,000,000 vehicles. It ran at that rate, and at two higher ones that push the machine to its limit. No speed work followed: release 0.7.0 only fixes bugs.

**Method.** `bin/twofold bench checkin --rate RATE` at `8174d7a7`, once for each rate, for 30, 20 and 15 s after a warm-up of 20, 40 and 40 s. Nine nodes with three replicas and fsync, and the generator, shared one virtual machine with 32 cores and one disk.
**Separate machines were not measured**, so the network is loopback, and no machine is slower than another. No check-in failed, every audit passed, and the steal was at most 2.2 core-seconds.

- The stages are the buckets of `twofold_stage_duration_seconds`, for one attempt in 256. Each figure is an upper bound.
- CPU time and the time in the run queue come from `/proc/PID/task/*/stat` and `schedstat`. The time on disk is the share of about 25 samples a second in which a thread was in state `D`. These cover all requests, not only the fastest 90%.
- The *limit* is measured too: nine small processes that exchange only the check-in's messages, write and sync its replicated records, and make its random memory accesses, in batches of 250 µs. They have no elections, schemas, gRPC, reads or checkpoints. Each of their runs took 10 s. That program is not in this repository.

| | 40,000/s | 300,000/s | 400,000/s |
|---|--:|--:|--:|
| **A check-in**, p50 / p99, ms | 7.7 / 13.4 | 25 / 54 | 39 / 137 |
| The limit, p50 / p99, ms | 4.3 / 5.4 | 5.7 / 21 | 6.5 / 75 |
| Times the limit | 1.8 / 2.5 | 4.3 / 2.6 | 6.1 / 1.8 |
| Cores, with the generator; those of the limit | 9.9; 5.2 | 23.8; 6.6 | 25.0; 7.0 |
| **Stages**: half / 90% / 99% / all have finished, ms | | | |
| Admission | 1 / 1 / 1 / 2 | 1 / 2 / 5 / 30 | 1 / 3 / 15 / 200 |
| A row shard's vote | 3 / 5 / 7 / 20 | 10 / 15 / 20 / 50 | 20 / 30 / 100 / 200 |
| The document shard's vote, in parallel | 3 / 5 / 7 / 20 | 15 / 20 / 30 / 100 | 20 / 30 / 100 / 200 |
| The decision | 2 / 3 / 5 / 15 | 7 / 10 / 15 / 30 | 7 / 15 / 30 / 100 |
| **The nodes' threads**, in cores | | | |
| Computing: event loops / gRPC / storage / others | 3.8 / 0.6 / 0.7 / 1.3 | 12.0 / 2.0 / 3.6 / 1.4 | 12.5 / 2.4 / 4.4 / 1.1 |
| In the kernel for event loops and gRPC, which includes sending | 1.8 | 1.7 | 1.4 |
| In the kernel for the log and storage | 1.0 | 0.9 | 0.9 |
| Runnable, but waiting for a core | 0.05 | 4.9 | 13.5 |
| **A log writer's time**: on disk / running / waiting for a core | 69% / 17% / 0% | 55% / 12% / 12% | 43% / 10% / 17% |
| The busiest event loop: running / waiting for a core | 57% / 0% | 63% / 5% | 51% / 16% |
| **The tail**: collector pauses a second on all processes, and their mean | 0.6, 10 ms | 2.3, 10 ms | 2.9, 14 ms |

Without batching the limit at 40,000/s is 2.8 / 4.0 ms on 8.9 cores, and the check-in takes 2.8 / 3.4 times that.

**At 40,000/s a check-in mostly waits for the disk.** It needs two replicated syncs in sequence, the vote's and the decision's. A log writer is on disk for two thirds of its time, while no thread waits for a core.

**Its slowest requests meet a collector pause.** In the 13 seconds with a pause, the p99 was 11.4 to 34.6 ms. In the 17 without one it was 10.0 to 14.4 ms, and at most 11.6 in 15 of them.

**Near saturation the limit is CPU time,** at 3.6 times that of the bare processes. No single thread is saturated, and the disk is less busy than at 40,000/s, since the batches grow. But 13 threads wait for a core on average, although only 25 of the 32 are busy, and each hop of a request pays that wait.
The tail there does not follow the pauses: the worst second at 400,000/s had none. Its cause was not isolated.

**What stands in the way.** [The threads](threads.md) and [the data path](data-path.md) have the profiles. One hard case showed in other runs: [exclusive locks at 40,000/s](cost-of-the-fixes-of-0.7.0.md#exclusive-and-the-databases) fall into a convoy once the machine loses a little capacity.
