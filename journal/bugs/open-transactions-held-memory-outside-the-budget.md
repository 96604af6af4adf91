# Open transactions held memory outside `buffer_budget`

Entries: `stress-3`, `stress-4` and `stress-5`, found by a tester of limits and load, and `feed-8`, found by a tester of the feed.

**Symptom.** Nodes ended with `OutOfMemoryError` instead of answering OVERLOADED. A commit of 1,060,000 documents halted its shard's leader on an invariant.

**Cause.** Nothing was reserved for document locks, after-images with defaults, escrow reservations, a document scan's unfinished page, the feed's copy of a step,
or results that a coordinator kept while the next step waited. `TransientLog` asserted that one entry has at most 2^20 records, which nothing ensured.

**Fix.** Participants and coordinators charge all of these through `AttemptMemory`. It sums one attempt's large reservations over the shards of a node.
An attempt that holds most of the large half may grow to 80% of the budget, and past that is TOO_LARGE, since no retry would fit. A coordinator drops large results
when the next step starts. A written row releases its old value, and a row scan holds no page while it waits for a lock. A commit without operations reserves
nothing on its coordinator. `TransientLog` stores a record alone when its segment is full.

**Option not taken.** Charging the locks within half of the budget would refuse the 500,000 documents that commit on a heap of 2 GiB.

**Tests.** `BufferAccountingTest`, `TransientLogTest.entryMayHaveMoreRecordsThanASegment`.

**Cost.** At the smallest budget, 96 MiB, one transaction holds at most about 290,000 document locks on one node. It may write 1,048,576 documents of one shard.
