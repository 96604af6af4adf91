# An attachment blocked another cluster's change

The remainder of `connectors4-5`, found by a tester of the connectors.

**Symptom.** A table that one cluster had just created answered RETRY until another cluster's attachment in the same database had scanned its rows.

**Cause.** The lock of the DDL is the database's, but an attachment waited only for its own cluster's change lock.

**Fix.** A change also holds a lock of the whole database, for which every attachment waits.

**Test.** `OverlappingAttachmentTest.attachmentOfAnotherClusterScansNoTableDuringACreation`.
