# An import published its data before it added the constraints

Entry: `transfer6-4`. Found by a tester of transfers.

**Symptom.** A client that resent an insert during an import committed a duplicate at the publication. The unique index then failed, and the table had none.

**Cause.** The import's lock refused changes of indexes and the reads that check them, so the command added the indexes after the publication.

**Fix.** The step `AddIndex` adds and checks an index under the lock, after the last batch. It needs cluster version 7, since an earlier release would not drop the foreign keys when it aborts the import, and could then delete no parent row. Before finalization, an export with a constraint is refused.

**Tests.** `ImportIndexesTest.clientThatWaitsForThePublicationCommitsNoDuplicate`, and `ImportPhaseTest.abortDropsTheForeignKeyThatWouldKeepAParentRow`.

**Rejected.** Letting every `add-index` pass the lock needs no new step, but an application's foreign key could then arrive between the batches and reject them.

**Cost.** The stores stay locked while their indexes are built.
