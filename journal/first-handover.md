# The cost of the first handover

## The problem

Three emulated machines of two cores, each with one node of every role, carry 25,000 check-ins a second at a p99 of 17 to 38 ms. One is then stopped for 50 ms of every 100.
[The policy](slow-nodes.md) moves all its shards within about 3 s, and the two others can carry the load: the p99 is 20 to 80 ms in the end. **But for 12 to 23 s before that, they cannot.** Release 0.7.0 failed 0 to 41% here.

`-Xlog:deoptimization` shows that the first change of leader discards compiled code on every node, also on those that take no shard: 100 to 177 methods on each survivor.
The branches are spread over Raft, storage, locks and hash maps. A survivor's two cores then give about 0.9 to the loops, 0.4 to 0.7 to the optimizing compilers, and up to 0.5 to storage.

## Options

One run each, of 20 or 30 s. The builds are in order, and other code changed between them.

| Build | Option | Failed | Seconds with a p99 above 1 s | Note |
|---|---|--:|--:|---|
| The first policy | None, twice | 13.7%; 10.0% | 14; 18 | |
| | `PerMethodTrapLimit=1` | 2.6% | 17 | 82 to 140 discarded methods. The same CPU time when healthy. |
| With cohorts | None | 2.3% | 13 | |
| | `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 14.1% | 23 | 13 to 32 traps, but as much compilation |
| With warm successors | Two failovers during the warm-up | 0.2% | 12 | A checkpoint of all row nodes coincided. |
| | The cache of `bin/train` | 27.8% | 18 | |
| | Compilers and storage writers at nice 10 | 27.3% | 20 | The healthy p99 was 129 ms. |

With the last build and no option, a machine that stops for good degrades 27 of 29 s, and 34% of 25 s fail. That is no better than 0.7.0.

**None was adopted.** Equal code differs by more than most options gain, and none ends the collapse.

- The guess that discarded code is the whole cause was wrong. Without those traps the compilers were as busy, presumably with the paths of a backlog, which had never run.
- Rehearsing a failover gave the best run. As a default it would abort interactive transactions in a healthy cluster, and move shards in an evenly loaded one.

What stands in the way: the survivors need about 1.4 of their 2 cores in the steady state, so the compilation creates a backlog, whose paths need more.
The guard against busy successors does not act here, because nodes on loopback report no utilization.
