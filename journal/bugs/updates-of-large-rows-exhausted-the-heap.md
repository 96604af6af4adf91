# Updates of large rows exhausted the heap

Entry: `recheck-memory-2`. Found by a tester of the memory limits.

**Symptom.** 22 clients each updated one column of ten rows of 1 MiB. A row node with 384 MiB ended with `OutOfMemoryError` within 10 s.

**Cause.** Unapplied log entries were bounded for each shard, not for the node. A leader held each one twice: as a batch in a doubling buffer, and as the entry.

**Fix.** A row prepare or commit above 64 KiB waits in `LargeWriteQueue` for a window of the node, a 16th of `buffer_budget`, and holds its bytes until it is durable.
Nothing is refused. A waiting prepare is still an execution, which can be aborted. A waiting commit keeps its locks and its prepare record.
A closed batch above 256 KiB reads its writes from its log entry.

**What failed.** The index of unapplied writes used positions in the array as offsets in the batch. In a shared entry they differ by one, and a read halted the leader.
`ReplicatedStoreTest.writesOfALargeUnappliedBatchAreRead` covers that.

**Test.** `LargeCommitTest.largePreparesWaitForTheReplicationOfEarlierOnes`.

**Cost.** At the smallest budget a node replicates about 6 MiB of large row writes at a time, and a shard at most about 8 MiB at any budget.
A shard that has lost its quorum can hold the window until its leader steps down.
