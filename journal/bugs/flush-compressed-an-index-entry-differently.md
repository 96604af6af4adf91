# A flush compressed an index entry differently

`postgres6-19`, found by a tester of the PostgreSQL connector.

**Symptom.** An add to an attached row committed, and its flush failed with `index row size ... exceeds`. So did an insert into a partition whose parent had `lz4`.

**Cause.** An earlier `UPDATE` had left an entry with a compressed value, which a flush writes afresh. In the second case the copy had the parent's compression.

**Fix.** An attachment writes the rows with long or compressed values of such a B-tree to a temporary table, as a flush would. A partition with its own compression or storage for such a column is refused.

**Tests.** `RejectedFlushTest`: `rowWhoseIndexEntryFitsOnlyWithItsOldCompressionIsNotAttached`, `partitionWithOtherStorageForAnIndexedColumnIsNotAttached`.

**Cost.** Such an attachment reads the table once more, and copies its long rows. A table of 0.6.0 with such a partition refuses writes until the setting is made equal.
