# Waiting for all keys at once

## Problem

One caller that read 400 depots in a loop took the p99 of 35,000 check-ins a second from 36 ms to 9.6 s, and 27% of them failed. A shard locked its 25 depots one at a time.
It waited a round of commits for each, and kept the earlier ones meanwhile, so every check-in queued for up to 25 rounds.

## Options

| Option | Verdict |
|---|---|
| Queue for all keys before the first command | Every request would pay a second pass, and nearly none waits. Rejected without a measurement. |
| At the first wait, queue only for the keys that are locked now | A sixth of the depots is free at any moment and taken a round later, so about three rounds remain (computed, not measured). |
| At the first wait, request every later key, as ordinary locks | Two requests that lock `a` and then `b` would deadlock, where they used to queue. A request that waits for an idle holder would block all its later keys. |
| **The same, but a lock that no command has used can be revoked** | Built: [R221](../docs/internals/lock-queues.md#queues). |

Nothing has been read or written under a preclaim, so revoking it needs no message and aborts nothing; its owner requests the key again when it gets there.
A waiting preclaim is granted whatever its owner does, so the deadlock probes did not change. Cycles that leave the shard still cost a victim.

## Results

`bin/experiment ContentionExperiment DEPOT_REPORT SEED` runs in simulated time: 6,500 check-ins a second, 25 depots on each of three shards, and the reader in a closed loop. Seeds 1 to 3:

| | Check-ins, p99 in ms | Reader, p50 in ms | Reads a second |
|---|---|---|--:|
| One key at a time | 131; 132; 136 | 130; 126; 131 | 7 |
| Preclaims | 40; 40; 41 | 25; 24; 25 | 40 |
| One key at a time, `lock_stall_timeout: 5ms` (seed 1) | 182 | 186 | 5 |
| Preclaims, the same | 49 | 30 | 30 |

The last two rows stand for a cluster whose commits take longer than the stall timeout, so that adders pass the reader once and preclaims are revoked sooner.

## Preclaims alone did not end the collapse

On nine processes and 8 cores of a busy machine, one run each, the p99 with the reader was still 8.2 s (25 ms alone), and 9.6 s once cohorts had landed (112 ms alone). In the second run one read took 2.7 s.
I had expected the reader to need one round whatever that takes. But once a round is longer than `lock_stall_timeout`, every holder counts as stalled. The queued adders pass the reader, the next ones wait
ten times as long for those, and so on, while the reader holds the other depots. Its preclaims are revoked too. So any slowdown sustains itself.

The simulator shows that without a limit on CPU time. The experiment above, for 5 s with its latencies multiplied, 325 reads of a vehicle a second and a timeout of 5 s; seed 1, the check-ins' p99 in ms:

| Latencies | Without the reader | Fixed timeouts | `lock_stall_timeout` raised by hand | **At least three times the median hold (R223)** |
|---|--:|--:|--:|--:|
| As above | | 47 | | 47 |
| Four times | 84 | 798 | 232 at 150 ms | 237 |
| Twelve times, 9,900 vehicles | 268 | 3,580, and 6% failed | 1,130 at 450 ms | 976 |

The median ignores the transactions that hang on one lost shard, which a mean would follow. The price is that on a slow cluster an idle holder delays the other adders of its row for longer, by up to 1.5 s.

**The goal of five times the p99 is missed on real processes.** With R223, in one run, the p99 went from 25 ms to 4.8 s and 12% failed. The reader's median was 6 ms and its p99 458 ms, and its slowest read took 4.3 s.
Two check-ins in three waited for a lock, and the processes took 6.9 of the 8 cores, against 3.3 without the reader. The coordinators rose most, from 1.0 to 2.4 cores.
So the next suspect is the CPU time of a wait, which can promote its member and starts probes, on code that is not compiled yet. That phase has not been profiled.

Not built: an adder that waits only for its turn, and blocks a holder of the same row, could pass alone when a probe finds that cycle. Today one of the two is aborted and rerun.

## Tests

`PreclaimTest` fails if cycles are not broken when a wait starts, or when a preclaim is granted; if stalled preclaims stay; or if a used one can be revoked.
`LockQueueTest` fails without preclaims in both stores and both placements. Half of `LockTablePropertyTest`'s seeds preclaim at random. `StallTimeoutsTest` covers R223.
