# An attachment kept a column change pending

Entry: `connectors4-5`. Found by a tester of the connectors. Release 0.3.0 has it too. Fixed for a change of an existing table of the same cluster.

**Symptom.** An attachment of 8,000,000 rows began 30 ms after `add-column` on another table. All writes to that table got RETRY for the 8 s of the scan.

**Cause.** The rehearsal's rollback frees the schema lock before the change is recorded. The attachment took it for its scan, and the shard leaders need it for the change's DDL.

**Fix.** Before it scans, an attachment checks under the schema lock whether a change holds the change lock of `ViewExclusion`. If so it rolls back, waits up to 1.5 s for the change to end, and else gets RETRY.

**Test.** `OverlappingAttachmentTest.attachmentScansNoTableDuringAColumnChange`, for a new and for a listed table.

**Left.** The creation of a table took no change lock, which [a later fix](attachment-blocked-a-new-table.md) added.
By reading, a table can still be pending during a scan after a change by another cluster in the same database, and after one that has lost its lock after 5 s. Scanning outside the schema lock would cover both. It was not tried, since it reverses the order of the schema lock and the table's lock.

**Cost.** An attachment waits for a running change, and can get RETRY.
