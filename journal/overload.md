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
