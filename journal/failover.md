# Failover on real processes

## Problem

The simulator shows that faults change no answer. It says little about how long they take on real threads, sockets and disks. The
targets, at 40,000 check-ins a second: in-doubt locks free in 1.5 s, goodput of 95% in every depot from 2 s after the fault, and no
failed transaction.

## How to measure it

**In-doubt time.** One option was to poll `twofold_prepared_attempts`. Under load it never reaches zero, and it does not say whose
attempts it counts. We use what clients see instead: a check-in that was in flight when the fault began is resent and needs its own
trip document, which its first attempt still holds. So the last such reply bounds the time to free the locks.

**Goodput.** Commits per second hide a stall, because the backlog drains afterwards at more than the offered rate. Goodput is the
fraction of check-ins that commit within 250 ms of their scheduled time, for each depot.

**Partitions.** Firewall rules need root, and a TCP proxy would add a hop to every message of the run being measured. A local node
watches a file of node ids and drops what it sends to them. Connections stay open, as in a real partition, and clients still reach
an isolated node, which is the harder case: it answers pings but can commit nothing.

## Figures

`bench failover --rate 40000 --warm-up 12`, 2,000,000 vehicles, 9 processes on one otherwise idle 32-core virtual machine. One run
each. The first fault lasts 20 s and the others 9 s. Every audit passed and no transaction failed.

| Fault | In-doubt locks free | Goodput from 2 s | In the worst depot | p99 from 2 s |
|---|--:|--:|--:|--:|
| Coordinator paused | 703 ms | 99.98% | 99.90% | 105 ms |
| Coordinator killed | 706 ms | 99.78% | 99.37% | 67 ms |
| Coordinator isolated | 733 ms | 100% | 100% | 30 ms |
| Row node isolated | 941 ms | 100% | 100% | 44 ms |
| Document node paused | 541 ms | 100% | 100% | 28 ms |
| Row node killed (12 s; machine shared with other work) | 781 ms | 99.99% | 99.89% | 96 ms |

The in-doubt time is mostly the election timeout (300 to 500 ms) and the client's detection of silence (400 ms), which overlap.
What goodput misses comes when the node *returns*: one second had a p99 of 297 ms about 4 s after a killed coordinator restarted. The
likely cause is that it takes back its leaderships before its code is compiled; the last section has more causes.

## What went wrong

**A forwarded request was sent once for each term.** In a `verify` run, a few check-ins took 8.3 s after a partition while all others
recovered in one. A node that does not lead a request's shard forwards it, and resent it only when the leader changed. A message lost
without an election waited out the whole timeout. The simulator had passed, since a late answer is not a wrong one. The forwarder now
resends after 500 ms, doubling. That exposed a second point: RETRY from a later send says nothing about an earlier one, so it becomes
UNKNOWN. `ForwardingTest` covers the resend.

That fix took a slow request for a lost one. A request that waited 500 ms for a lock was resent too, and the reply to its first send
was ignored. Its commit came back as a duplicate, without results over 64 KiB, and its lock timeout came back as UNKNOWN. Now an outcome
counts whichever send it answers, a resend carries only the time that is left, and RETRY stands once every send has been refused.

**One full disk stalled the cluster.** With one row node's disk filled under 20,000/s, the rate fell to 5,000/s until space returned.
The node refused new work, as designed, but kept its third of the row leaders, and a check-in needs three row shards. Handing over
on a stalled sync did not help, because the reserve keeps syncs working. A node that is short of space now says so in its heartbeat
and hands its leaderships to nodes that are not.

| Disks filled, at 20,000/s | Result |
|---|---|
| One row node, for 8 s, before the change | About 5,000/s; 836 check-ins failed |
| One row node and one coordinator node, for 12 s, after it | Full rate; none failed; worst second's p99 320 ms |
| All three document nodes | Writes are refused with RETRY, OVERLOADED; the backlog drains at 90,000/s within 2 s of space returning |

No node exited, and every audit passed.

**A wrong first reading.** The first full-disk run shared the machine with other load at a higher priority. It showed a total outage, with
no leader even for the metadata shard, whose disks were fine. That was starvation, not the disk. Fault timings need a quiet machine.

**78 violations that were none.** The first `verify` run reported ids with two outcomes. The ones examined were read-only transactions,
which log no outcome, while the checker's workload expected one. None appeared once the workload followed that rule.

## Old and empty disks

`verify --rate 40000 --duration 45 --faults empty_disk,old_disk` replaced 7 disks under 2,077,455 transactions, with no violation and
no failed check-in. Once the cluster was warm, the p99 of the worst second around each replacement was 0.3 to 1.0 s.

## Power loss on nine machines

Earlier runs on separate machines recorded only the worst p99 of any second, 1.8 s. `bench failover --fault external` now measures the
real criteria. The machines have 4 cores each; the load is 40,000 a second for 48 s, the victim is silent from second 8 and restarts
8.5 s later without its witness. Three sets of machines ran at once, with median latencies from 22 to 36 ms. Other parts of
the code changed between the rows, so no row isolates one change.

| Code | Runs | Met | In-doubt locks free | Goodput in the worst depot | Runs with failures |
|---|--:|--:|---|---|--:|
| Before | 9 | 2 | 0.7 to 3.6 s | 85% to 97% | 2 |
| Shared `catch_up_rate`, ordered timeouts, slower returns | 6 | 3 | 1.0 to 4.5 s | 70% to 99.7% | 1 |
| Handover by the winner, applied index, 2 GiB initial heap in 4 runs; coordinators only | 6 | 5 | 0.5 to 1.8 s | 97% to 100% | 0 |
| All changes | 6 | 5 | 0.5 to 1.3 s | 70% once, else 98% to 99.9% | 1 |

**The return hurt more than the loss.** The unexplained stall at a node's restart was its backlog. Each of 16 or 32 shards sent up to 8 MiB
at once, from the cache and so without any throttle. The two *healthy* nodes then missed each other's heartbeats for a second, and in one
run 44,000 check-ins failed. All lagging replicas of a node now share one rate and a small window.

**A cold JIT was the wrong guess for the worst returns.** With leaderships 4 s apart, the first shard still stalled for up to 5 s. The node had
every entry, and so counted as caught up, but was still replaying its log and could not serve. Replies now carry the applied index. What remains of
the cold JIT is one second with a p99 of 400 to 900 ms, for the first shard.

**Ordered timeouts alone made things worse.** Random timeouts split two of six votes in one run. A fixed order ended that, but one
survivor then won every shard and collapsed under twice its load: a dying node's last frame holds all groups, so one peer's logs are longer
in all of them. That peer now wins the election and hands over before it serves.

**A small heap.** With stored data in native memory, a coordinator's heap settled at 240 MB. A failover's backlog made it grow, at 13 µs
for each new page. Pauses went from 5 ms to 300 ms, the client took the node for dead and resent, and the collapse lasted 13 s. On the
same machines with 2 GiB from the start, locks were free after 0.5 and 1.0 s. The launcher now starts at an eighth of the machine's memory.

**Still missed.** On the slowest set, the loss of a coordinator left one survivor unable to keep up, and 8.7% of the run's check-ins failed until
the node returned. Elections and locks were on time. Each pause of that survivor made the client resend its whole backlog.

**Restart time.** With a full log of 1.1 GiB a restart took 8.7 to 12.5 s on the fast machines. Recovery allocated an array for each segment and
each entry, all in new pages. With one buffer it took 5.7 to 8.2 s on the slow ones, at 40,000 a second instead of 60,000.
After a real power loss, with a cold page cache, three restarts took 5.3, 7.9 and 10.7 s.

## Where the time went in 0.5.0

| Cause | Change | Effect |
|---|---|---|
| A killed leader was given the whole election timeout, and up to four more after slow answers. | A refused connection ends the timeout (R155). | Simulated: a leader in under 100 ms, against up to 360. At 200,000/s the last election ended within 0.2 s of the kill. |
| A new leader was announced before its service had registered. The requests that coordinators repeat at that announcement were dropped, and waited for a timer of 500 ms with a budget of 960 resends a second. | It keeps them (R156). | Simulated loss of a near site: the slowest transaction took 730 ms, against 1,170. |
| A credit window compared delays with the shortest one ever, so it could not grow once votes awaited the far site. | It allows for the round trip to that site. | Only a scripted test shows it alone. |

One run each on 32 cores, with 1,000,000 vehicles. Every audit passed. `9dceceb3` has R155, and `1a12a0c7` all three changes.

| `bench` | `9dceceb3` | `1a12a0c7` | Target |
|---|---|---|--:|
| `failover --sites 2,60,60 --replicas 5 --fault-zone a --rate 40000`: slowest check-in | 2.8 s | 2.2 s, none failed; 97.5% goodput from 2 s | 2 s |
| `failover --fault kill --rate 200000`: slowest check-in | 5.5 s; 25,612 failed | 2.6 s, none failed; 99.6% goodput from 2 s | 1 s |
| `outage --fault pause --rate 40000`: `recovery_seconds` | Not kept | 6.6 under heavy steal; 5.5 with `admission_window=384` | 2 s |

**All three targets are missed.** In each case the optimizing compilers of all processes took 9 to 16 cores for the first 2 to 6 s, while most loops were under 60% busy. Newest-first queues then serve the requests of the fault's moment last.
The guess that smaller credit windows would shorten the outage was wrong. 0.5.0 had 3.4 to 3.7 s there with 2,000,000 vehicles; the two were not compared on one host.

Five replicas on 15 processes and four cores of a busy machine, at 300 check-ins a second; the slowest check-in of one run, in which none failed:

| Fault | The fault | The return |
|---|--:|--:|
| Two nodes of every role killed | 1.1 s | **3.7 s** |
| One zone cut off | 1.3 s | 0.3 s |
| One node of every role paused, while another reboots | 0.9 s | 1.1 s |
| An old and an empty disk in every role | 0.6 s | **3.8 s** |

In both slow returns, six JVMs started on the cores of the nine that served, and stalled on their first leaderships.
