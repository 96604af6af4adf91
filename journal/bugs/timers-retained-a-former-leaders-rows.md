# Timers retained a former leader's rows

Entry: a part of `limits5-2`. Found by a developer, in the heap dumps of [large row transactions](large-row-transactions-exhaust-a-small-heap.md).

**Symptom.** After pauses, row nodes with 384 MiB ended with `OutOfMemoryError`. Up to 92 MiB of their heap held the rows of terms that had ended.

**Cause.** `TermEventLoop` skipped the timers of an ended term, but kept their tasks until their deadlines. A lock timeout, which may be 10 minutes away,
references the lock table and so every uncommitted row. The budget had released those rows, so the node accepted as many again.

**Fix.** Closing a `TermEventLoop` frees the tasks of its timers, for every kind of shard.

**Test.** `TermEventLoopTest.closeFreesTheTasksOfPendingTimers`.

**Cost.** One more small object for each timer of a leader. It was not measured.
