# One row that a promoted standby rejected stopped its shard

`tables7-3`, found by a tester of the fixes for tables.

**Symptom.** A `CHECK` was dropped, a row that it had forbidden committed, and a standby without the drop was promoted. Every table of the shard got RETRY, and so did the row's deletion.

**Cause.** The replay repeated its batch. Only a flush [held rejected rows back](one-rejected-row-stopped-its-shard.md).

**Fix.** The replay makes such a row dirty again, unless a later batch or a dirty row replaces it. Once that is durable, it writes the batch without the row.

**Tests.** `RejectedFlushTest.rowThatAPromotedStandbyRejectsHoldsBackOnlyItsTable`.

**Remaining limit.** The replay still waits for the owner's change if the table is being detached or a split has moved the row, since a later flush could lose or overwrite a commit. It also waits if the standby's definition stops all writes of the table.

No fix for the first two was built. A detachment's answers are not logged, so the shard cannot tell whether the row may become dirty. A split's child must get the row from the parent, which no message carries. Both need the row parked in the database, where it would keep the guard and be taken over with the child's fence.
`rowThatAPromotedStandbyRejectsDuringADetachmentHoldsBackOnlyItsTable` is expected to fail.
