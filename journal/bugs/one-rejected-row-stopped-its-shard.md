# One row that PostgreSQL rejected stopped the writes of its shard

`transfer6-15`, found by a tester of the transfers.

**Symptom.** A `CHECK` was added between a commit and its flush. From then on the shard refused writes to every table, and the deletion of the row too.

**Cause.** A flush is one transaction for all tables, and `Flusher` repeated the same batch.

**Fix.** After a data error, `RejectedRowSearch` bisects that table's rows in savepoints, with at most 60 statements. `RejectedRows` holds those back and retries them every second, while all others are flushed. Their table refuses other writes on that shard, so that no more pile up, and admits a put or delete of them. `status` names the row. A put fires update triggers on a copy of the old row, so if the copy rejects that, its checks and indexes are dropped within a savepoint, and the result is tried with them. Nothing is stored, so a cluster of 0.6.0 in this state recovers after the upgrade.

**Tests.** `RejectedFlushTest`: `rejectedRowHoldsBackOnlyItsTableUntilItIsDeleted`, `putReplacesARejectedRowAfterARestartAndDespiteATrigger`, `rejectedRowIsFlushedOnceItsCauseIsRemoved`.

**Remaining limit.** On a table with a trigger, a row that its own type rejects, such as a missing label, cannot be passed to that trigger. It needs a delete before the put.
