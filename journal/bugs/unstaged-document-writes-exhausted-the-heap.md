# Document writes under 1 MiB exhausted the heap

Entry: `limits3-4`. Found by a tester of the limits.

**Symptom.** 60 clients put documents of 900 KB while one document node at a time paused for 5 s. Nodes with 384 MiB ended in two of five runs.

**Cause.** Several kinds of memory had no limit for the node, or were counted too low. Heap dumps of 150 clients, documents of 530 KB and 32 shards showed the last five:

| Memory | Cause | Fix |
|---|---|---|
| Replication | Writes between 64 KiB and 1 MiB were neither staged nor admitted through a window. | They wait in `LargeWriteQueue`. |
| Queues to peers, 61 MiB | Each peer could have 32 MiB of runs and 72 MiB of large messages, whatever the heap. | All queues share two `FragmentBudget`s. |
| Partly received runs, 43 MiB | A receiver allocates a run at its first fragment, and the runs of all shards advanced together. | A sender starts no bulk run while 8 MiB are started. |
| Former inbox buffers, 33 MiB | An inbox replaced a buffer that had grown past 4 MiB, and each shard's reusable views kept their last one reachable. | An inbox delivers from the same two small buffers, and its backlog waits in chunks. |
| Forwarded requests | A lost send kept its request until the timeout, although the reply to a resend had released its reservation. | `Forwarder` cancels all sends at the answer. |
| Half-empty regions, 103 MiB | G1 gives a region of 1 MiB to an array of 530 KB. | Requests and runs are charged their `HeapFootprint`. |

**What failed.** The window for replication alone was not enough: a full collection then still left 339 of 384 MiB, and with 290 MiB two of six nodes ended.

With 400 clients, documents of 530 KB and three nodes of 384 MiB with all roles, two nodes ended before the other fixes. After them none ended, in one run each with those documents, with rows
of 530 KB and with documents of 1,040 KB. A full collection left at most 275 MiB. The original load, on six nodes, caused no full collection.

**Tests.** `BodyRewriteTest.largeUnstagedWritesWaitForTheReplicationOfEarlierOnes`; in `FragmentQueueTest`, `queuesOfStalledPeersShareAPartOfTheHeapAndLeaveCapacityForAnother` and
`receiverAssemblesFewBulkRunsAtOnceAndSmallRunsOvertakeTheOthers`; `InboxLimitTest.burstsAreDeliveredInOrderFromAFewSmallArrays`; `ForwardingTest.answeredRequestIsNotRetainedByItsLostSend`;
`StreamBackpressureTest.requestOfOverHalfAHeapRegionReservesTheWholeRegion`.

**Cost.** At the smallest budget a node replicates about 6 MiB of such writes at a time. It accepts half as many requests of just over 512 KiB at once, and a small heap drops messages to a slow peer sooner.
An inbox copies a backlog of over 1 MiB twice more. Participants still charge the length of a write, not its regions.
