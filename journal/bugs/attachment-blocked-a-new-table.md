# An attachment's scan blocked a table that was being created

Found by a review of the documented limits.

**Symptom.** A table that was being created answered RETRY until the scan of another table's attachment had ended.

**Cause.** Only changes of existing tables held the change lock, for which an attachment waits.

**Fix.** A creation holds it too.

**Tests.** `OverlappingAttachmentTest.attachmentScansNoTableDuringACreation`, which was expected to fail.

**Cost.** No snapshot opens until a creation has ended.

That lock belongs to one cluster. [A later fix](attachment-blocked-another-clusters-change.md) covers another cluster's attachment in the same database.
