# Deferred batches

## Problem

At 40,000 check-ins a second a shard gets about one request in each loop iteration. So an estimated quarter to third of its Raft entries held only commits, for which no client waits.

## Design

`LeaderStore` proposes its open batch once a caller awaits it, or after 5 ms or 16 KiB. Every conclusion already rests on `whenDurable`, so no rule and no format changed.
A document's commit needs its callback but not soon, and says so through `Deferrable`. A handover proposes the open batch, or the successor would hold those commits' locks until a resend.

Replicas also evict a cached log entry when it is applied and replicated, and no longer at the next tick, so that fewer survive a collection.

## Results

Both changes together (`1a9780a0`) against `03a07a89`, on 32 cores at 40,000/s, in runs of 12 s with under 0.1 core-seconds of steal. Another run before them had 23 and is left out.

| | p50, ms | p99, ms | Cores | Ten pauses, ms |
|---|---|---|---|---|
| Before | 6.5 | 14.6 | 9.35 | 77 |
| After | 6.4, 5.9 | 14.8, 12.2 | 9.34, 9.04 | 88, 74 |

**The gain is within the noise.** The entries were not counted, and the eviction was not measured alone or at a high rate. A loop paces itself by its load, so it spends what it saves on more iterations: the syncs stayed at 17,000 to 18,000 a second.

## Why 7 cores are out of reach this way

Of about 9.3 cores, the loops take 4.7, the log writers and their kernel workers 1.8, the compilers 0.9, gRPC 0.7, storage 0.5, and the client and generator 0.4.
In a profile with 300 check-ins in flight on four cores, system calls of the loops and log writers are over a third of the samples, and handling Raft's messages is about 12%.

| Option | Result |
|---|---|
| A core of its own for each node's network thread, so that its cache stays warm | p50 6.3 ms on 9.4 cores: no change |
| One loop for each node | 9.1 cores, with 11 core-seconds of steal |
| A warm-up of 60 s in place of 20 | 8.85 cores, of which the compilers still took 0.6 |
| Appends to the follower outside the quorum in larger batches | Not built. By the profile about 3%, and a pause of the other follower would reach every client. |
| Followers that build no hash index before a checkpoint | Not built. By the profile about 2% at high rates, and a new leader would have to build it. |
| A write and its sync in one system call | Not built. The disk has no forced unit access, so there would still be two requests and two waits. |
