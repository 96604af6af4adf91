# Three sites on real processes

[Leader zones](leader-eligibility.md#leader-zones) had run only in the simulator, which has no JIT compiler and no CPU limit.

## Emulating distance

Kernel shaping needs privileges, and a proxy would copy all traffic on the cores under test. So one end of each connection delays its frames in both directions (`EmulatedDelay`).
The network thread's batching makes that a little longer than configured. TCP sees no delay, and clients reach every site at once.

## Measurements

`bench failover --sites 2,60,60 --rate 40000 --duration 30 --vehicles 1000000` at `95e11c8a`, on 32 cores, with `leader_zones=a,b`. All nodes of one site are paused for 15 s.
One run each, in ms. Every audit passed.

| Replicas | Paused site | p50; p99 before | Last commit of those in flight | p50; p99 from 2 s until the return | p99 in the 10 s after it | Failed |
|--:|---|---|--:|---|--:|--:|
| 3 | a | 14; 40 | 5,267 | 180; 3,424 | 191 | 0 |
| 3 | b | 15; 24 | 316 | 141; 249 | 195 | 0 |
| 3 | c | 15; 25 | 67 | 13; 24 | 39 | 0 |
| 5 | a | 15; 61 | 5,851 | 424; 7,209 | 1,368 | 53,380 |
| 5 | b | 14; 25 | 300 | 136; 246 | 293 | 0 |
| 5 | c | 13; 26 | 62 | 12; 19 | 58 | 0 |

Site b needed 5 to 6 s to catch up, during which commits kept waiting for c. The return of c raised the p99 to 75 and 99 ms for one second.

## The loss of the leaders' site

That misses the target of 2 s. On four cores the elections ended within half a second, so the likely cause is that site b had never run a leader's code, and compiled it under the whole load.
This was not profiled, and the machine's CPUs also waited far longer for their host in those two runs.

`leader_zones=a+b` gives both near sites one rank. Both are then warm, and a failure moves half of the leaders. It adds one near round trip to most transactions. `bench --sites` now uses it; it has not been measured at 40,000/s.

## Longer round trips

In the simulator, the first commit after a near site's loss took 0.5, 1.0, 1.5 and 4.2 s with the third site at 60, 150, 250 and 400 ms.

| Guess about 400 ms | Result |
|---|---|
| A pre-vote times out after 300 to 500 ms, often before its answer. Add the round trip. | 4.3 s. Kept, since the election otherwise depends on a long random timeout. |
| `LinkMonitor` blames the surviving coordinator before the far site's reports arrive. Delay its verdict by the round trip. | No change with the first fix, and no commit without it. Dropped. |

The logs do show that wrong verdict, and the handovers to the far site that it causes. 
The cause was a tie in the vertex cover. Without the far site's reports, a dead store node and the surviving coordinator each had a third of their links impaired, and a tie went against the coordinator.
It now goes against the node that more peers find silent, and the test of 400 ms passes.
