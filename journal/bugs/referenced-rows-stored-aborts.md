# Expiry stored an abort for each referenced row in every pass

`archive6-6`, found by a tester of the archive.

**Symptom.** 5,000 expired rows that a foreign key kept produced 40,000 outcomes in 30 s, on an idle cluster.

**Cause.** After a page aborted, each row got a transaction with a new id, whose abort was stored.

**Fix.** The abort of a deletion is not stored. After a page of a referenced table aborts, one read-only transaction looks its children up, and only the other rows are deleted.

**Test.** `ReferencedRowExpiryTest.rowsThatWaitForTheirChildrenStoreNoOutcomes`.

**Cost.** One lookup for each waiting row in each pass.
