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
likely cause is that it takes back its leaderships before its code is compiled; that is not confirmed.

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
