# Partial partitions, slow nodes and backlogs

All figures are single runs on nine shared 4-core virtual machines with TLS, whose tunnelled network takes 1 to 1.9 cores of each. Other code changed between
most runs, so few rows isolate one change. [The current figures](earlier-figures.md#faults) are from the last section's runs.

## Leaders that Raft finds healthy

A leader cut from the coordinators, or delayed by 150 ms, still reaches its replicas, so no election started.

| Option | Verdict |
|---|---|
| Relay all traffic around a cut | Does nothing for a slow node. Kept only for requests between coordinator nodes, where no move helps |
| The leader notices and hands over | A capped node's handover waits behind its own queue. Kept for cut links when a second node has failed |
| Followers take over, on a verdict that all nodes compute from reported links | Chosen |

One cut link should cost one end its leaderships, not both, hence a vertex cover. It ranks by the *share* of impaired links, since a coordinator has twice as many as a
store node. A verdict waits 200 ms, because the first report of a dead coordinator would count against the store node that sent it.

Two mistakes. After a power loss every node is slow in turn, and they deposed each other for 10 s; a takeover now needs the rest of the cluster to have been sound for 15 s.
And one number stood both for "tolerate a slow leader" and "I would lead badly", so the follower with the longer log declined to campaign and the delayed node won again.
That cost 2 s in the published figures for a delayed coordinator; the fix, `CampaignDelay`, is tested in the simulator only.

## Collapse under a backlog

At 100,000 check-ins a second a restart of all nodes left goodput near 25,000 for 40 s and more, with a median of 50 ms and a p99 of 9 s. Cold code and caches were the suspects.
The causes were of one kind: *periodic work proportional to the backlog*.

| Work | Evidence | Now |
|---|---|---|
| Five resends of each waiting request to a new leader | Both surviving row nodes stalled, and called elections on each other | One resend; the leader holds early requests |
| An inquiry every 25 ms for each in-doubt attempt | 12,000,000 inquiries in about 5 s, of which 8,000,000 were dropped | 16 for each sweep, plus two for each answer: 330,000 in 4 s |
| Complete wait reports every 50 ms | The detector's loop was always busy | Changes only |
| A coordinator's tick scanned all transactions, rebuilt an index of commits and resent all that was late | 40% of the loops' samples; 450,000 resends in 4 s | Bounded for each tick: 71,000 resends |

Neither the second nor the third change ended the collapse, and the third was a guess made without a profile: the detector's loop stayed saturated, by ticks.
The collapse was also partly our own making. To keep heartbeats flowing, a loop handled its inbox in slices of 10 ms. Ticks and new requests then ran between all slices and
starved the replies, and the cluster collapsed at 70,000 a second with no fault at all. A slice now lasts four times as long as the work between slices. With that and the
last row, the cluster works off its backlog at its full capacity.

Admission that follows measured capacity was not built. One window for each coordinator shard cannot tell a failed participant from a slow cluster, and would throttle the
transactions that avoid the failure.

## Start and warm-up

| Change | Effect |
|---|---|
| The JDK's ahead-of-time cache, with method profiles | A node accepts connections after 2.0 to 2.7 s on an empty disk. After a power loss with a full log: 4.0 s, against 7.3 s with `-XX:AOTMode=off`, which also disables the JDK's own class archive |
| The same, alone, at 40,000 a second | p99 below 250 ms after 16 s instead of 18 s: replay and backlog dominated |
| A checkpoint every 15 to 30 s | Reading the log took 2 to 4 s instead of 6 s. Its cost in steady state was not measured alone |
| 2,000 frames a second instead of 32,000 | About 0.3 cores less on each node at 100,000 a second, and no higher latency. The default is now 600 for each core |
| `-XX:InlineSmallCode=1000 -XX:MaxInlineLevel=6 -XX:FreqInlineSize=120` | The optimizing compiler used about half the time. Not adopted: its cost in steady state is unknown |

The cache fits one build of the JDK, so a release cannot ship it. Training at a node's start would add 100 s to the restart after a JDK update, so `bin/train` is a step of the deployment.

Leaderships returned 4 s apart to a cold node, and each moment of lag restarted the wait. They now return within 5.5 s, and a lag only pauses that. The price is a
p99 of up to 2.2 s during a rolling restart at 40,000 a second.

## Still missed

At 100,000 a second these machines have a fifth of their capacity to spare. A fault of 0.7 s therefore takes 4 to 6 s to work off, not 2 s, and two coordinators alone barely keep up.
After a power loss the compiler takes one to two of the four cores for 15 s, and the full rate returns after 22 s, not 10 s.

## Earlier figures

Nine machines of 4 cores with TLS, default settings and [`bin/train`](../docs/operations/cluster.md#deploy), under `bench failover --fault external`. They
saturate between 115,000 and 125,000 check-ins a second. Each figure is one fault in one run: the number of seconds whose p99 exceeded 250 ms, including the
node's return. None of these faults failed a check-in. The run at 40,000 passed its audit; the one at 100,000 was not audited.

| Fault, for 4 to 6 s | At 40,000 a second | At 100,000 a second |
|---|--:|--:|
| All coordinators are cut from one row machine | 2 | 6 |
| One link between a coordinator and a document machine is cut | 2 | |
| A document machine is capped at 30 Mbit/s | 2 | 4 |
| A coordinator machine has 150 ms of delay | 4 | 5 |
| A row machine pauses | | 2 |
| A coordinator machine loses power | | 17 |
| A document machine restarts with an empty disk | 4 | |

A rolling restart of the three coordinators at 40,000 a second fails nothing. Each leads all its shards again 8 to 10 s after its start, and the slowest check-in takes 3.8 s.

After all nine lose power, check-ins time out or are refused until the cluster has drained its backlog. Counted from the start of the processes:

| Offered | First commits | Full rate | p99 below 250 ms |
|--:|--:|--:|--:|
| 40,000 a second | 4 s | 8 s | 16 s |
| 100,000 a second | 4 s | 22 s | 36 s |

## Faults at 100,000 a second, again

One set of nine 4-core machines with TLS, in which one coordinator machine was markedly slower than the others. Each figure is one run, and
the check-in's CPU cost fell between the runs, so no row isolates one change.

**The coordinators had no capacity to spare, and a cheaper check-in did not give them any.** At a third of the load a coordinator machine was 72 to 85% busy, steal included.
The tunnel took about one core, and the loops about one, in short iterations. That hardly changed while the flat data path landed.

**A fault makes warm code cold.** On the survivors the optimizing compiler then ran for 5 to 20 s at 0.4 to 1 core, presumably because branches that had never been taken invalidated the hot methods.

| Run | Change | Failed: 150 ms of delay at a coordinator | A coordinator's SIGTERM | A coordinator's power loss |
|---|---|--:|--:|--:|
| 2 | An equal handover, and the first two rows of the next table | 118,000 | Over 300,000, and no recovery in 30 s | Over 500,000 |
| 3 | A flat coordinator, a touched heap, longer gRPC batches | 46,000 | 30,000 | 203,000 |
| 4 | Shards leave a saturated machine and wait for a busy one; a busy machine batches for longer | 45,000 | 0 | 43,000 |
| 5 | Steal counts as load; no shard is shed to a cold node | 31,000 | 0 | 0 |
| 6 | One shard is shed every 0.8 s | 0 | 0 | 48,000 |

In run 6 both surviving coordinator machines were above 90% after the power loss, so no move could help, and one document machine had 0.4 to 0.8 cores of steal.
Whether the slower shedding also contributed is unknown. An emptied coordinator, measured only in run 6, cost 1 s when it was killed and 16 s after its return; the cause was not isolated.

| Also tried | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, so that no rare branch invalidates code | After a fault the compiler took about 0.15 cores instead of 0.7 on another survivor, but the store nodes' loops used about 40% more. Rejected. |
| Initializing all classes at the start, so that the JDK's method profiles compile them early | No effect that could be told from the noise. Dropped, as was less inlining. |
| Touching the heap: by allocating garbage in the background, or with `-XX:+AlwaysPreTouch` | The first leaves the survivor regions untouched, and the first pause under load still took up to 215 ms. With the option it took 21 to 70 ms. Kept, although it adds up to 2 s to a start. |
| `batch_interval_us=4000`, `network_interval_us=2000` | Three of five machines gained 0.4 to 1.2 idle cores; the other two had much steal. Hence the intervals follow the machine's utilization. |
| `frames_per_second=1000` alone | No visible gain |
| Reading the log on all cores before its recovery | Kept. Its gain is within the noise: starts after a power loss took 3.2 to 6.9 s, against 3.9 to 7.5 s. |

Three mistakes. A stopping node rotated its successors by the shard's index, which cancelled their alternating order, so one peer got all six shards. The JDK's CPU load counts steal as idle,
so a saturated machine showed 88% and its healthy peer 80%. And with a timer for each shard, six left within 1.3 s, before any measurement showed the first move; they saturated their
successor and moved on. A node now sheds one every 0.8 s.

The recovery from a total power loss did not improve. The slowest machine starts after 6 to 7 s, no coordinator shard may elect before it answers (R18), and all compilers then need
15 s or more of a core. Compiled code in the JDK's ahead-of-time cache would address that; method profiles alone do not.

## Every fault of every role

Two further sets of nine machines, on later code, at 100,000 check-ins a second. Earlier runs had tried each fault on one role, and far apart. Thirteen faults 15 s apart failed 594,000 check-ins.

| Cause | Evidence | Change |
|---|---|---|
| No takeover within 15 s of any other impairment | A delayed node kept its shards for the whole fault. A capped coordinator failed 191,000 check-ins, and a capped row node 403,000. | It takes 0.5 s longer instead, and needs successors that are not saturated. The same faults then failed none. |
| That wait had already passed when an outage of all links ended | The last node of each role to reconnect was deposed | It counts only while the successors are sound |
| A leader with a slow disk gave all 11 shards to its first peer | That peer looked impaired, and the slow node took shards back; 3 s under 95% | Shards alternate, and a replica that awaits its disk does not take over; 1 s |

A crash fails nothing at 150,000 a second either on the first set, but costs 3 to 7 s. For the first second or two the survivors' optimizing compiler takes over a core: one coordinator logged 86 deoptimizations in the second of the fault,
in Raft, Netty and TLS alike, so no single branch is to blame. Row faults cost most, since a check-in needs three row shards and a new leader's cache is empty.

### Power loss of all machines

The optimizing compiler is the critical path: both of its threads are busy from the launch until goodput is back. Each figure is one power loss on the first set, in seconds from the launch to the first second with a goodput of 95%.

| Change | Without | With | Verdict |
|---|---|---|---|
| `-XX:+AOTCompileEagerly` | 11.4, 10.2, 10.2 | 10.4, 7.2, 9.3 | Kept |
| A new leader replays in slices six times as large as a follower's | 9.3, 10.1, 10.4 | 9.1, 9.2, 9.3 | Kept. The last coordinator shard served 1.9 to 2.3 s after the elections, instead of 2.3 to 4.2 s. |
| `-XX:CICompilerCount=5` | 11.4 | 10.4 | Not kept: 10.0 together with eager compilation, and wrong for larger machines |
| Compiler threads at nice 10 | 11.4 | 13.5 | Rejected |
| Less inlining, at 150,000 a second | About 14 | About 12 | Rejected: the loops used about a tenth more CPU, and single faults were no cheaper |

A class initialization log showed where a start goes: 1.1 s to touch the heap, 0.4 s to read all subcommands, 0.35 s for Bouncy Castle, which Netty uses to read a key, and 0.3 s to register Netty's recorder events.
The subcommands and the events are gone. Their gain was not measured alone.

The second set missed the target by far, and neither kept change was compared on it. Its coordinator and document machines were 80 to 98% busy for 20 s, with a core for the compiler, and handed over 70 to 90 shards
in that time. Each handover empties a cache, so the guess was that they prolong the overload. Six consecutive power losses, in turn and on growing data, did not confirm that, and the policy is unchanged:

| Policy | Handovers in 20 s | Seconds to 95% |
|---|---|---|
| Unchanged | 73, 90 | 19, 20 |
| No shard returns to a saturated node, and none is shed to a busy one | 28, 23 | 24, over 28 |
| Only the former | 43, 61 | 13 with a relapse, over 25 |

### Open: busy keys after an outage

`mixed` at 80,000 a second, one run each. With 2,000,000 vehicles, p99 was back under 300 ms 17 s after a power loss's launch and 8 s after a partition of 5 s (second set, not audited). With 400,000, whose busy vehicles get five times the traffic, it was not:
4% of the check-ins still took seconds when the run ended, 27 s after the partition, in all depots alike (first set, audit passed). The likely cause is that readers and writers of one vehicle deadlock across its row and its document
once both have a queue. That was [one of three causes](bugs/convoy-on-busy-keys-after-an-outage.md) on one machine; this run was not repeated.
