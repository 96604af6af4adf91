# Overload and cold starts

## Problem

A cold cluster that was offered 150,000/s on 14 cores of a loaded machine committed 2,800/s over 25 s, with seconds of nothing. Three loops fed each other:

1. A gRPC thread bound everything that it had read before it wrote a reply. In cold code that took over 400 ms, so the client dropped the
   stream and sent tens of thousands of requests to the next node, which then did the same. There were 30 such failovers.
2. Admission stopped counting a transaction after 200 ms, to let others pass a hot key. Once every transaction took that long, it admitted a full window
   five times a second, whatever the capacity. Votes took 2.5 s on average.
3. The transactions that piled up lengthened the collector's pauses: 6.1 s in all on the coordinators.

## Design

- New transactions wait on the gRPC thread undecoded while the node's backlog is half full, and are refused after 150 ms. Not reading the socket would be
  cheaper, but a lock holder's commit travels on the same stream. The first version refused after 150 ms on an idle node too, when only that thread was slow; two tests caught it.
- That thread binds for at most 2 ms between passes over its replies.
- The client doubles the silence that it allows after each node that seemed dead, and forgets that after 5 s.
- Admission counts a transaction for four times the median duration of those that end, from 200 ms to 3.2 s. The median ignores a hot key, whose transactions end rarely.

With the last three, measured together in one run, the same start committed 26,500/s and reached about 40,000/s. It had no failover, no election, votes of 0.2 s and 0.7 s of pauses.

`overload` at 50,000/s on those cores, so 100,000/s offered for 25 s, then gave a goodput of 109% and normal latency after 1 s (one run).
At 60,000/s before these changes it gave 49% and never recovered, but the machine was busier then.

## The client's limit

65,536 calls in flight are a third of a second at 200,000/s, so every failover failed some. A limit of 524,288 would keep that many
alive throughout an overload, and they gave the generator pauses of up to 1.2 s. The default therefore allows the larger number only for the first 5 s of a backlog.

## A wrong reading

One `overload` run fell to no goodput while the cluster had cores to spare. The generator's threads were short of CPU and 10 s behind their schedule, so
every request left with a timeout of 1 ms. An arrival that is 2 s late now counts as failed without being sent.

## Why overload fed itself

`bin/experiment LoadCurve` ran the nine nodes and the generator in one process on 4 cores of a busy machine, with 500,000 vehicles. They carry about 55,000 check-ins a second.
Each figure is one run of 8 to 10 s, and runs of the same code vary by a third. The guess was that refusals take the CPU. They were a small part.

**Every election was our own decision.** No Raft timeout fired. A saturated cluster's whole admission window queues at its slowest node, so that node's round trips were four times
the median, and `LinkMonitor` called it impaired. Its successors took its shards, became the slowest in turn, and ran code that had never been compiled.

| At 100,000/s offered | Elections | Committed/s |
|---|--:|--:|
| Before | 52, 64 and 40 | 18,600, 40,300 and 44,900 |
| The threshold follows the recent peak of the median. Not kept. | 57 and 18 | 36,900 and 43,500 |
| A delay that an end's round trip to itself explains must last 5 s | 0 in four runs | 58,900, 59,700, 58,900 and 49,200 |

The last row was measured without the 5 s limit, which is there for a node that stays slow by itself. Both old and new behavior ran in each process, switched between rates.

**A backlog now waits in the client.** A node refused what had waited for 150 ms, and the client resent it after a backoff of up to 2 s. So a short stall had a p99 of 2.7 s while the
median was back at 95 ms. A node now gives each stream a `request_limit`. It counts started requests and not replies, or the waiters for one lock would close the window.
Its gain was not separated from the elections: the best runs at twice the capacity committed 37,800/s before and 64,800/s after, and others differed less.

| Window | In the model of `StreamWindowTest` |
|---|---|
| Halves or doubles in each round trip | A client 100 ms away kept the node 30% busy |
| Changes in proportion to the wait's distance from 15 ms | Over 90% at every distance tried, and no refusal |

In order, a queue longer than its timeout sends only calls that are about to expire. So the newest go first once the oldest has used half of its time. 400,000 callers that each resent
after a timeout of 1 s were served in 8 s, at 36,000 to 68,000 a second. The old client was not measured so.

With both changes, `overload` at 45,000/s gave a goodput of 96% for 10 s and no election (one run). The backlog was gone within 2 s of its end.
The p99 was 63 ms in the third second, and stayed under 50 ms only from the sixth.

**What remains.** The first overload of a process takes rare branches, and recompiling them cost 13 to 23 µs for each commit, against 6 to 9 in later ones. The client's burst limit keeps half a million
calls alive for 5 s, and collections then pause for 50 to 160 ms.

## The retry budget

`RetryBudget` was first applied by `runInTransaction` and by the benchmark's own retry loop. That made `exclusive` easier than the released workload, and left other callers of `submit`
unprotected. One saturated key could also take every token from a transaction on another. The budget now applies to any `Begin` of a refused id, each error has a probe of its own, and
the benchmark's loop is the released one again. Holding such a `Begin` until it has a token was rejected: it would outlast its caller's deadline, on the thread that carries the lock holders' steps.
