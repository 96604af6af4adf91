# A failing virtual column refused the reads of other tables

`review6-4`, found by a tester who reviewed release 0.6.0.

**Symptom.** A virtual column divided by zero in one row. The table was attached, and while a client read that row, 94 of 100 reads of another table were refused.

**Cause.** The attachment never computed the column, and any error of a read counted as an outage of the shard.

**Fix.** An attachment computes each virtual column. A data error in a read refuses only the attempts on its table, and names it.

**Tests.** `RejectedFlushTest`: `rowWhoseVirtualColumnFailsIsNotAttached`, `unreadableRowFailsNoReadOfAnotherTable`.

**Cost.** An attachment reads the table once for each virtual column.
