# An exception handler discarded the write of a trigger or a default

`postgres6-1`, found by a tester of the PostgreSQL connector.

**Symptom.** A function with `WHEN OTHERS` inserted into another table. In six forms that the attachment's search missed, the transaction committed without that row.

**Cause.** The dry run refused writes by `READ ONLY`. That error can be caught, and leaves no trace.

**Fix.** A dry run with a user's code is read-write and always rolled back. `TableAccesses` finds the write by its lock, or by the counts of scans and written rows, which outlast a subtransaction. The dry run opens its own cluster's guards, so that a write to a managed table is counted too; a warning in the guard's function would have needed a migration of every guard. It has no lock timeout, which `OTHERS` catches, and one that has outlasted its statement timeout gives no verdict. The attachment keeps its search, for nodes of 0.6.0 during an upgrade.

**Tests.** `UserCodeTest`: `writeThatAnExceptionHandlerGuardsAbortsTheTransaction`, `writeThatWaitsForALockIsNotDiscarded`.

**Cost.** A refused write holds its locks until the dry run ends, and a refused `nextval` skips a value. These dry runs need `track_counts = on`, PostgreSQL's default.
