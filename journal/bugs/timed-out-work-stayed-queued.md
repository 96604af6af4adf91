# Snapshot reads and index polls outlasted their requests

**Found by** a stress tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Of 300 lookups on one snapshot, none completed. | A view served its queue in arrival order, so each read started just before its timeout. | The newest runs first once the oldest has waited 500 ms, and a read leaves the queue at its timeout. | `SnapshotTest.readsAtTwiceTheCapacityStillComplete` |
| Reads of that snapshot timed out for another 8 s. | A resend carried the first send's timeout. | It carries the rest. | `SnapshotTest.resendOfAReadHasOnlyTheRestOfItsTimeout` |
| 600 closed `add-index` connections raised the idle CPU from 0.1 to 0.4 cores. | Each request polled all shards for up to 10 minutes. | A node's requests for one index share their polls. | `InterruptedConstraintCheckTest.requestsForOneIndexShareTheirPolls` |

**Cost.** Under a lasting overload of a view, an old read waits until its timeout. The tester's runs were not repeated.
