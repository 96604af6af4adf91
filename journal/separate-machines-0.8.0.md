# Version 8 on separate machines

## The question

One machine has no steal that differs between nodes, and no network.

1. Do 12 shared machines of 8 cores carry 600,000 check-ins a second on 10,000,000 vehicles, and how far is that from the limit and from 0.7.0 on the same machines?
2. Does the policy that moves leaders by latency name the machines with real steal, and keep from flapping? Its thresholds were set with stopped processes.
3. Do ticks and cohorts still pay with twelve gateways and dozens of coordinator shards?

## Method

As in [the runs of 0.7.0](separate-machines-0.7.0.md): TLS, all roles on each of 12 machines, three replicas, three more machines as generators, 600,000/s offered after a warm-up of 45 s.
Each row is one run, in this order, on the same machines, whose steal changed between the runs. Every audit passed. The limit ran only afterwards.

## The first runs, at `8ae37c1c`

| Build | Coordinator shards | Seconds | Committed/s | Failed | p50; p99, ms | Most steal, cores | Leader moves | Disk reads/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `8ae37c1c` | 72, the default then | 150 | 441,000 | 26% | 163; 2,982 | 3.0 | 30 | 11,000 |
| The same | 12 | 60 | 555,000 | 7.4% | 123; 2,589 | 4.1 | 9 | 12,000 |
| 0.7.0 | 72 | 60 | 394,000 | 34% | 159; 3,506 | 2.9 | 172 | 96,000 |
| The limit, with fixed leaders | | 10 | 600,000 | 0 | 48; 236, and 57; 200 at longer intervals | | | |

**The target of 150 ms is missed by far, and on these machines the limit misses it too.** In the second run:

| Stage | Half; 90%; 99% have finished, ms, at most | Mean on the quietest and on the slowest coordinator, ms |
|---|--:|--:|
| Admission | 2; 20; over 1,000 | 6; 239 |
| A row shard's vote | 50; 200; 1,000 | 42; 99 |
| The document shard's vote, in parallel | 50; 200; 1,000 | 40; 99 |
| The decision | 20; 50; 200 | 8; 63 |

| The servers' 96 cores | Cores |
|---|--:|
| Event loops; gRPC; storage; the log; the rest of the process | 23.5; 5.3; 9.0; 1.3; 2.9 |
| Outside the process, presumably the tunnel | 9.8 |
| Idle with a disk request outstanding | 1.1 |
| Stolen | 11.8 |
| Idle | 31 |

**Why the last were last: they waited for admission on three coordinators.** The policy had emptied the machine with 4.1 cores of steal, and leaders no longer flapped.
But three machines with 0.4 to 1.8 cores of steal and run queues of three to four threads kept leading, and their mean admission was 124 to 239 ms, against 4 to 35 elsewhere.
The generators then sat at their limit of 65,536 requests in flight. By inference, a slower coordinator's credit windows cap its share, and its backlog takes the client's whole limit.

The emptied machine still spent 0.9 cores on storage, more than most leaders.

That inference was partly wrong. The single coordinator loop of those three machines was 90 to 99% busy, against 45% on machines with faster cores. And a bug kept a credit window from growing when one message answered all of it.

## Five minutes at `3d60b352`

Other machines, with the new default of 24 coordinator shards, loops balanced by weight, and that bug fixed. One run, whose audit found 176 million readings. 0.7.0 did not run on these machines.

| | Committed/s | Failed | p50; p99, ms |
|---|--:|--:|--:|
| `3d60b352` | 535,000 | 11% | 119; 3,064 |
| The limit, afterwards, at two intervals | 600,000 | 0 | 26; 55, and 42; 99 |

| Stage | Half; 90%; 99% have finished, ms, at most | Mean on the quietest and on the slowest coordinator, ms |
|---|--:|--:|
| Admission | 2; 10; 1,000 | 11; 25 |
| A row shard's vote | 50; 100; 1,000 | 44; 66 |
| The document shard's vote, in parallel | 50; 100; 1,000 | 38; 59 |
| The decision | 15; 50; 100 | 11; 31 |

| The servers' 96 cores | Cores |
|---|--:|
| Event loops; gRPC; storage; the log; the rest of the process | 25.0; 4.9; 9.7; 1.3; 5.6 |
| Outside the process | 11.1 |
| Idle with a disk request outstanding | 1.0 |
| Stolen | 6.5 |
| Idle | 31 |

No coordinator stands out any more. The run alternates between two states, for tens of seconds each: the full rate at a p99 of 84 to 430 ms, and 70 to 95% of it at 1 to 3 s.
There were 81 leader moves, and 47,000 lock waits and 310 deadlock victims a second, although check-ins conflict only on trips. What starts a bad period was not examined.
