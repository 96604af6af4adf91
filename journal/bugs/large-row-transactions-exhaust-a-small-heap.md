# Large row transactions exhaust a small heap

Entry: `limits5-2`. Found by a tester of the size limits. The limits of all stages added up to more than 384 MiB, until [the memory plan](../memory-plan.md).
After this fix, nodes with all roles still ran out of memory, [with further copies of each request](copies-of-an-http-body-exhausted-a-small-heap.md).

**Symptom.** Four clients each put 32 MiB of rows into one partition of the built-in store. Row nodes with 384 MiB ended with `OutOfMemoryError` after 15 to 80 s,
with or without a fault. Updates of rows of 520 KiB are worse: the requests are small, and each row occupies a heap region of 1 MiB.

**Cause.** Such a transaction is one prepare record and two log entries of 32 MiB, and each stage held several copies.
[A former leader also kept its rows](timers-retained-a-former-leaders-rows.md).

**Fix.**

| Stage | Now |
|---|---|
| Arriving messages over 4 MiB | Dropped while others fill a 16th of the heap |
| Unacknowledged appends over 2 MiB | Wait while those for the same peer fill a 16th of the heap |
| Unsynced entries | Above a 16th of the heap, a follower ignores a large append and a relocation waits |
| Log writer and reader | Do not copy a payload over 2 MiB. One record over 8 MiB is read at a time. |
| Entry cache | At most a 16th of the heap |
| Replay | Frees a large entry while the store cannot apply it |
| Checkpoint | Streams a value over 16 MiB from native memory. Other values over 4 MiB share a 16th of the heap. |
| Snapshot | One transfer to a peer for each 256 MiB of heap, and one copy less of a chunk |
| Leader | Frees the buffer of a closed batch. Recovered rows count against `buffer_budget` if they fit, and their commit waits for the window of large writes. |

No stored format or message changed.

**Measurements.** Three coordinator nodes and three data nodes had 384 MiB each, and data nodes were paused or killed. With only the sequential reads and an earlier
form of the streaming, 16 clients that updated rows of 520 KiB ended a node within 15 s in 2 of 2 runs. With the whole fix, 7 of 7 runs of 40 to 110 s passed: four of such updates,
two of puts (one without faults) and one of documents. The most heap in use after a full collection was 336 MiB.

**What failed.** Limits of an eighth of the heap still ended a node. So did a limit on only those appends that are read from disk, once with 320 MiB, and once with 384 MiB
and transactions that updated 32 MiB in each of two partitions.

**What remains.** A participant counts rows by length, so they can occupy twice the budget. Counting heap regions would make legal transactions `TOO_LARGE`.
A new leader loads all prepared rows, whatever its node holds already. Both would shrink if a large prepare freed its rows, and its commit read them from the prepare record. That was not tried.

**Tests.** `IncomingMessagesTest`, `LargeRecordTest`, `EntryReaderTest`, `LargeEntryTest`, `LargeValueCopiesTest`, `SstBuilderTest` and `LargeCommitTest`.
`LargeCommitTest.preparedRowCountsTheHeapThatItOccupies` was expected to fail, and now passes. The limits of the cache, the replay, the relocation, the snapshot count and
the checkpoint values up to 16 MiB have no test of their own, nor has the closed batch.

**Cost.** A dropped message waits for its resend. With 384 MiB, 8 clients committed 22 puts of 32 MiB in 40 s instead of 39. Puts of 6 MiB and reads of 30 MiB lost 30%.
With 1 GiB they committed 41 in 30 s instead of 37. Each is one run. A value above 16 MiB stays uncompressed on disk until a compaction.
