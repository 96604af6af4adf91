# Scale-out

The goal: 40,000 check-ins a second on 9 machines of 4 cores at p99 ≤ 75 ms; 1.7 times the rate for each doubling from 12 to 48
machines of 8 cores at p99 ≤ 100 ms; and 1,000,000 a second on 96. [docs/operations/scaling.md](../docs/operations/scaling.md) describes the machines and has
the final figures. Each line here is a single run, and other parts of the code changed between runs, so differences under about 15%
mean little. Every audit passed.

## The first bottleneck was the load generator's memory

The first runs on 9 machines alternated between 28,000 and 58,000 a second with no thread of any node above 50%. Wrong guesses, in
order: TCP's BBR congestion window, HTTP/2 flow control, and two connections sharing one gRPC thread. The clue was that p50 and p99
were nearly equal, so all requests stood in one queue, while only 1,400 were in flight. The generator's own thread was at 96%.

On these virtual machines the first touch of a page costs 13 to 15 µs, with or without huge pages, and freed pages go back to the host.
A growing ZGC heap touches a new page for about every request. With `-Xms` equal to `-Xmx` and `-XX:+AlwaysPreTouch` the thread fell to
19%, and the cluster held 40,000 a second at p99 105 ms. The launcher does not pre-touch by default, because it would add seconds to
every restart of a node with a large heap.

## Faults on 9 machines

1. A 20 s pause of one coordinator node ended in a collapse that outlived the pause by minutes: 10,000 commits a second, constant
   elections, and 46% failed over the run. The two remaining nodes, one of them just restarted and still interpreting, accepted the whole
   backlog. Leaders had also never been balanced: one coordinator node led nothing.
2. With an admission window and balanced leaders the pause cost 0.5 s. But a node with a slow disk kept its shards, and since a leader
   commits only what it has synced itself (R18), p99 for the *whole* cluster rose to 8 s.
3. With a leader that hands over when its sync trails its followers', that fell to 0.8 s.

Missed: a restarted coordinator node takes its shards back before its code is compiled, and single seconds then drop to 78% of the rate.

## Packets

Outside the JVM the network took 1 to 2 cores on each node. [runtime.md](runtime.md) has the two changes to the peer transport. The
rest was gRPC: each client thread and each server stream flushed every millisecond, so with many nodes nearly every request was a packet.

| Machines | Rate | `frames_per_second` | Change | Packets a second: coordinator, generator | p50 | p99 |
|--:|--:|--:|---|---|--:|--:|
| 12 | 140,000 | 4,000 | | 8,400, 6,400 | 24 | 40 |
| 12 | 260,000 | 4,000 | Warm nodes, 30 s | 11,200, 6,200 | 36 | 77 |
| 24 | 460,000 | 4,000 | | 8,500, 13,900 | 44 | 200 |
| 24 | 460,000 | 4,000 | gRPC flushes every (streams / 4) ms; cheaper checkpoints. Generators started up to 9 s apart. | 9,600, 7,600 | 39 | 92 |
| 48 | 790,000 | 4,000 | | 10,300, 8,100 | 45 | 116 |
| 48 | 790,000 | 7,000 | Generators started up to 8 s apart. | 14,000, 7,800 | 47 | 109 |
| 96 | 1,010,000 | 7,000 | A fixed HTTP/2 window, so no tuning pings | 12,900, 8,800 | 50 | 108 |
| 96 | 1,010,000 | 10,000 | Reads share the batches of writes; `batch_interval_us=600` | 15,600, 9,700 | 56 | 127 |
| 96 | 1,010,000 | 5,000 | gRPC flushes every (streams / 3) ms; default interval | 9,800, 7,500 | 54 | 104 |
| 96 | 1,010,000 | 5,000 | The same nodes, warm, 120 s | 9,600, 7,600 | 54 | 99 |
| 96 | 1,400,000 | 5,000 | | 9,900, 7,200 | 58 | 117 |
| 96 | 1,900,000 | 5,000 | | 9,700, 7,000 | 65 | 138 |

On paper, doubling the frames from 5,000 to 10,000 saves about 10 ms of waiting. It made things worse: the tunnel's delay grows with
the packet rate, most on the slowest machines, and two slow coordinators out of 36 are enough to set p99. The gains of the fixed window
and of the shared batches were not measured by themselves.

The default of 16,000 frames stays, because it suits loopback, where a packet is cheap. A node cannot tell which network it is on.

## Result

9 machines met their target with p99 70 ms, on nodes that had just been through the faults. 12 to 24 machines gave 1.77 times the rate within 100 ms. 48 machines carried 1.72 times that again, but missed the limit in all three
runs (109 to 122 ms); in the last, p99 was near 70 ms in most seconds, and a few seconds of 110 to 260 ms made the difference. In the
earlier runs such seconds came at about the time of the first checkpoints. 96 machines met the target in one run of two with the final settings.

## Power loss and growth from 9 to 18 machines

One cluster of 4-core machines with TLS, 5 GiB heaps and `frames_per_second=3000` ran these steps in order, once each. Two 8-core
generators shared the load, except in step 1. The runs at fixed rates had 20 s of warm-up and 30 s of measurement. Every audit passed.

1. At 40,000 a second, a row machine lost power and its unsynced writes, and 30 s later all nine did. The audit found 3,126,572 readings.
   While the row node restarted, commits stopped for about 1 s and two row nodes reported the third as silent. [failover.md](failover.md#power-loss-on-nine-machines) has the cause.
2. Nine machines sustained 120,000 a second. Offered 220,000, they committed 93,000, with the coordinators 6 to 11% idle.
3. Growth at 80,000 a second took 52 s. A backlog built up for about 10 s, and 1,283 check-ins failed with UNAVAILABLE or a commit
   later than 10 s. The new nodes had just started.
4. The 18 held 220,000 a second for about 20 s and then fell behind; 6% failed. They sustained 180,000.
5. After a drain back to nine (42 s, idle), those also sustained 180,000, at p99 244 ms instead of 137 ms. The guess that this rate was
   beyond them was wrong.
6. A second growth, at 40,000 a second, took 65 s and failed nothing. The 18 then sustained 220,000 at p99 121 ms.

The two growths differ in both load and JIT state, so the failures cannot be attributed to either. Why the two runs of 18
machines at 220,000 differ is unknown, and nine machines were offered that rate only once, early. The maximum of the 18 was not searched for.

## Growth at 80,000 a second, again

Four more growths from 9 to 18 machines, each on just-started nodes with the default JVM options. Nine such machines are close to their
limit at this rate.

| Code | Founders | Settled after | Failed | p99 of the run |
|---|---|--:|--:|--:|
| After the [failover changes](failover.md#power-loss-on-nine-machines) | Slow | 49 s | 7% | 6.0 s |
| A cold node takes one shard at a time, and each waits for its JIT | Slow | | Collapsed before the growth began | |
| The same, with the leaner log recovery | Fast | 64 s | 0.3% | 0.9 s |
| No leadership goes to a busier node while shards move | Fast | 62 s | 0 | 0.25 s |

The first guess was that six cold leaders at once did the damage. They did some, but the logs of the third run showed the old coordinators
falling silent *first*. The new plan had changed the preferred leader of the shards that stayed, which took effect at once, so one node
was to lead 12 of 24 shards until its own had moved away. Slowing the moves had only made that last longer.

The second run committed nothing for most of two minutes. After a pause of a coordinator the client dropped its stream and resent everything
to the other nodes, while the first copies stayed queued. Every limit applied to one stream or one shard, and a 6.4 GB heap filled. The
store nodes were 70% idle. `max_queued_requests` now limits the whole node, and leaves out requests that wait for a lock.

Two generators then offered 240,000 a second for 30 s to nine machines that had just kept up with 130,000. Each row is one run.

| `max_queued_requests` | No limit | 24,576 | 10,240 | 4,096 |
|---|--:|--:|--:|--:|
| Committed a second | 15,000 | 66,000 | 67,000 | 137,000 |

Only the lowest limit keeps the throughput, so it is the default. It would refuse part of one full HTTP batch, whose requests therefore
get six times the limit; the Java client resends by itself. A limit on the time in the queue was not tried.

Bulk reads remain open. An audit of 10 million readings on the slow machines caused 454 elections on the document nodes and took 83 s; one
of 18 million on the fast machines caused none and took 33 s. A document node's live heap grew to 2.4 GB, with pauses of up to 500 ms. What holds
that memory was not determined.

## Not tried

- Sending a coordinator's messages for a store triple through one node, which would cut the fan-out to a third for one more hop.
- Deriving the frame budget from the measured round trip.
- A second connection for bulk data ([tried later](bulk-connection.md)). An audit of long trips on 12 machines caused 127 election attempts on the document nodes. Their garbage
  collection pauses were short; heartbeats queued behind large replies are the likely cause, but that is unconfirmed.

## Release 0.1.0

The [check-in](../docs/reference/benchmarks.md), with TLS, three replicas and fsync. No transaction failed, and every audit passed. Each row is one run.

| Machines (coordinator + row + document) | Cores each | Vehicles | Check-ins a second | p50 | p99 | Measured for |
|---|--:|--:|--:|--:|--:|--:|
| 9 (3 + 3 + 3) | 4 | 2,000,000 | 40,000 | 27 ms | 70 ms | 60 s |
| 12 (4 + 4 + 4) | 8 | 2,500,000 | 260,000 | 42 ms | 97 ms | 60 s |
| 24 (9 + 6 + 9) | 8 | 5,000,000 | 460,000 | 43 ms | 92 ms | 60 s |
| 48 (18 + 15 + 15) | 8 | 10,000,000 | 790,000 | 42 ms | 122 ms | 60 s |
| 96 (36 + 30 + 30), just started | 8 | 20,000,000 | 1,010,000 | 54 ms | 104 ms | 60 s |
| 96, the next run | 8 | 20,000,000 | 1,010,000 | 54 ms | 99 ms | 120 s |
| 96 | 8 | 20,000,000 | 1,400,000 | 58 ms | 117 ms | 60 s |
| 96 | 8 | 20,000,000 | 1,900,000 | 65 ms | 138 ms | 60 s |

The rates are offered loads that the cluster sustained, not the result of a search for the maximum. At 1,900,000 a second the nodes
use about 55% of their cores. The load came from 1 to 13 further machines. No run lasted long enough for the data to outgrow memory.

The machines were shared virtual machines, whose processor speeds differ by up to a factor of two. Their network is tunnelled: a round
trip takes 2 to 4 ms when idle, and each packet sent costs about 140 µs of the node's own CPU. Over runs with slightly different code
and settings, p99 was 77 to 97 ms on 12 machines, 92 ms twice on 24, 109 to 122 ms on 48, and 99 to 127 ms on 96 at 1,010,000 a second.

### What limited it

**Packets on the coordinator nodes set the latency.** A coordinator node talks to every store node and every client. With 60 store
nodes and 5,000 frames a second, a frame to one of them leaves about every 15 ms. More frames do not help on this network, whose delay
grows with the packet rate: 10,000 a second raised p99 to 127 ms. The packet rate does not grow with the load, which is why nearly
twice the load costs only 11 ms at the median.

**Busy documents set the tail.** Between 2% and 3% of check-ins wait for the previous check-in of the same vehicle, so p99 is about
twice the median.

**Bulk reads are not throttled.** On slow 4-core machines, an audit that read 10,000,000 readings as fast as it could caused repeated
elections on the document nodes. It gave correct answers, but took 83 s. On faster machines one of 18,000,000 caused none and took 33 s.

## Default settings at `40f1765`

24 machines carried 460,000/s at a p99 of 101 ms and 700,000/s at 146 ms with no hand tuning, where release 0.1.0 needed tuning for 460,000/s at 92 ms. Offered
1,000,000/s, they committed 673,000/s while the busiest machine used 64% of its cores. The network thread had the most CPU time of any thread on each of six nodes
examined, so the next step is to spread the peer sockets and TLS over several threads. That it is the limit was not confirmed.

## The flat data path on 24 and 96 machines

The targets were 1,000,000 check-ins a second on 24 machines of 8 cores and 3,000,000 on 96, at a p99 of 100 ms. Both are missed. [docs/operations/scaling.md](earlier-figures.md#measured)
has the method. These are all the runs, in order, and every audit passed. Runs 1 to 7 are of `9bf92115`, the rest of `a43394cc`. A run marked * began on a new cluster
with cold JVMs; the others kept the previous run's processes and data. Runs 1, 5, 8 and 9 had 60 s of warm-up, the others 45 s.

| Run | Machines | Vehicles | Offered | Committed | Failed | p50; p99, ms | Steal in cores: mean; worst | Round trip, ms: p50; p99 | Elections |
|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| 1* | 9 + 6 + 9 | 5 M | 1,000,000 | 997,000 | 1.1% | 54; 1,835 | 0.3; 1.3 | 3.1; 17 | Coordinator |
| 2 | 9 + 6 + 9 | 5 M | 1,000,000 | 1,001,000 | 0 | 69; 432 | 0.4; 2.3 | 3.9; 19 | Coordinator |
| 3 | 9 + 6 + 9 | 5 M | 1,000,000 | 1,000,000 | 0 | 57; 126 | 0.3; 0.9 | 2.9; 14 | None |
| 4 | 9 + 6 + 9 | 5 M | 700,000 | 699,000 | 0 | 52; 177 | 0.5; 1.8 | 3.8; 20 | Coordinator, document |
| 5* | 12 + 6 + 6 | 5 M | 1,000,000 | 518,000 | 48% | 99; 3,834 | 0.6; 2.2 | 4.6; 22 | Coordinator, document |
| 6 | 12 + 6 + 6 | 20 M | 1,000,000 | 209,000 | 79% | 74; 8,028 | 0.6; 2.4 | 4.0; 19 | Coordinator, document |
| 7* | 9 + 6 + 9 | 5 M | 600,000 | 600,000 | 0 | 37; 93 | 0.3; 1.7 | 2.7; 14 | Coordinator |
| 8* | 9 + 6 + 9 | 20 M | 1,000,000 | 1,001,000 | 0.3% | 70; 1,229 | 0.5; 2.3 | 3.9; 26 | Coordinator, document |
| 9* | 36 + 30 + 30 | 20 M | 3,000,000 | 2,481,000 | 17% | 95; 4,358 | 0.3; 1.0 | 3.8; 32 | All roles |
| 10 | 36 + 30 + 30 | 20 M | 2,000,000 | 2,000,000 | 0 | 66; 151 | 0.4; 2.1 | 3.4; 25 | Coordinator, document |
| 11 | 36 + 30 + 30 | 20 M | 3,000,000 | 2,427,000 | 19% | 92; 4,686 | 0.3; 1.4 | 4.1; 28 | All roles |
| 12 | 36 + 30 + 30 | 20 M | 2,500,000 | 2,500,000 | 0 | 68; 153 | 0.3; 1.7 | 3.4; 22 | Document |
| 13 | 36 + 30 + 30 | 20 M | 1,000,000 | 1,000,000 | 0 | 56; 133 | 0.3; 2.6 | 2.8; 21 | Not measured |

Runs 5 and 6 had 48, 24 and 24 shards, and the generators of runs 6 and 13 started up to 3 s apart. Elections, stages and waits come from each node's metrics, read 3 s (runs 1 and 2)
or 14 s before the window and at its end. The failures in run 2's warm-up, over 14,000, are not counted. One single-threaded loop took 35 to 113 ms on the smaller set of machines
and 35 to 123 ms on the larger.

### Where the time goes

Means for each node, in cores. The rest of a machine's busy time is outside the node's process, presumably the tunnel.

| Run | Role | Machine (busiest) | Process | Loops | gRPC | Lock waits a second |
|--:|---|--:|--:|--:|--:|--:|
| 3 | Coordinator | 4.6 (5.4) | 3.2 | 1.4 | 1.0 | |
| 3 | Row | 3.7 (4.0) | 2.8 | 1.9 | | 1,300 |
| 3 | Document | 3.5 (4.5) | 2.7 | 1.5 | | 9,300 |
| 12 | Coordinator | 4.3 (5.4) | 2.7 | 1.3 | 0.8 | |
| 12 | Row | 3.2 (4.1) | 2.1 | 1.5 | | 570 |
| 12 | Document | 3.7 (4.5) | 2.7 | 1.5 | | 5,400 |

A node's busiest thread averaged at most 0.74 cores in these two runs, and every node sent close to its budget of 4,800 frames a second. The mean stages in run 3 were 2 ms of admission,
23 for the row votes beside 22 for the document's, and 16 for the decision. In run 12 they were 1, 28 beside 36, and 15. With a median of 57 ms or more and 7 to 9% of check-ins
waiting for a lock, a p99 of 100 ms needs shorter hops. On 96 machines even 1,000,000/s misses it.

### Leadership moves on 24 machines

The one run at 1,000,000/s without a leadership move had the best p99. In run 1 a coordinator with 1.25 cores of steal shed three shards in 2 s. Its triple then passed shards back and forth,
compilers took up to 2.6 cores of a node, and the backlog lasted about 15 s. In run 4, at only 700,000/s, document shards moved and their nodes read from disk up to 7,300 times a second, against 28
in run 3. Whether the moves cause the tail or only follow the steal is open: no run had shedding turned off.

Two wrong guesses:

- Coordinators were the busiest role, so 12 + 6 + 6 should have been better. The document nodes saturated, their votes took 160 ms, and half of the load failed.
- Four times the vehicles should have removed the lock waits from the tail. They did halve, but document shards moved, their nodes read from disk 5,900 times a second, and p99 was 1.2 s.

### The deadlock detector on 96 machines

| Offered | Lock waits a second | Deadlock victims a second | Mean document vote |
|--:|--:|--:|--:|
| 2,000,000 | 112,000 | 850 | 33 ms |
| 3,000,000, twice | 487,000; 485,000 | 30,000 | 93; 90 ms |

In both runs at 3,000,000/s the longest collector pauses were on the three replicas of coordinator shard 0, whose leader runs the detector: up to 2.7 s, against at most 53 ms on the other 93 servers.
In run 11 its preferred leader had one loop thread near 100%, and in run 9 that node's heap after a collection grew from 0.1 to 1.7 GB. The shard changed its leader about every 2 s. No profile was taken, so the detector is
the suspect by location only, and it may amplify a backlog that began elsewhere. The next steps are a profile of that loop, a bound on the reports that it accepts, and then dividing the graph.

## Credits and probes on 24 machines

**Question.** Credits, the newest-first client and deadlock probes have run only on loopback. Their windows follow measured delays, which one machine cannot give 36 coordinator
shards at 1,000,000 check-ins a second: it saturates at a third of that. Does that rate hold for 5 minutes on 24 machines at a p99 of 100 ms, does a vote still take 22 ms
over a network of 3 ms, and does a slow machine still make leaders move? The target names 24 machines, and the rate needs five generators.

All runs were at `78a6603e`, on one set of machines with 5,000,000 vehicles, and passed their audits. Steal is in cores, for the worst server.

| Run | Warm-up, s | Seconds | Failed | p50 | p99 | Row vote, document vote, decision: mean ms | Handovers | Steal |
|---|--:|--:|--:|--:|--:|---|--:|--:|
| First | 60 | 60 | 0 | 35 | 134 | 16, 16, 11 | 17 | 2.4 |
| Second, on the same cluster | 30 | 300 | 0.7% | 41 | 639 | 21, 24, 12 | 264 | 1.2 |
| A new cluster, with the variants below | 60 | 315 | 1.0% | 46 | 1,114 | 24, 24, 11 | 138 | 4.5 in one phase |

So credits and probes carry the rate, at 2 to 4.4 busy cores on a server. The median fell from the 54 to 69 ms of 0.3.0, on other machines. Most calm seconds had a p99 of 55 to 100 ms.
The second run began with a backlog of 36 s, and had another of 18 s. Leaders moved dozens of times during both, and each new row leader read its rows from the disk.

My guess was that these moves caused the backlogs. The third run changed every 35 s what a node reports as its utilization: the last 0.5 s as now, a mean of 10 s, or nothing, which stops all shedding.

| Reported | Median of the seconds' p99, ms | Steal of all servers, cores | Handovers |
|---|---|---|---|
| Nothing | 3,228; 84; 204 | 13.6; 7.0; 7.6 | 0; 4; 6 |
| The last 0.5 s | 893; 142; 82 | 11.9; 10.6; 9.5 | 64; 42; 2 |
| The mean | 717; 76; 397 | 13.4; 6.7; 13.0 | 20; 0; 0 |

The guess was wrong: the tail follows the steal, and is no better without shedding. So the rule stays. A backlog carries over into the next phase, so the variants cannot be ranked.
A backlog also raises the deadlocks between check-ins of one vehicle, from 290 a second to over 1,200 on average, which was not examined.
