# Deletions of other documents failed the read of an absent one

The remainder of [a bug that the simulator found](absent-documents-made-no-progress.md).

**Symptom.** A transaction that had only read an absent document got LOCK_LOST if its shard deleted 48,000 others meanwhile.

**Cause.** The store then forgets the deletions, and raises the version of every absent key.

**Fix.** At that moment the store asks its participant which keys the open transactions have read as absent. Those keep their versions, which their own deletions still raise.

**Tests.** `AbsentDocumentsTest.deletionsOfOtherDocumentsFailNoReadOfAnAbsentOne`, which was expected to fail, and `ReplicatedDocumentStoreTest.absentKeyThatIsBeingReadChangesItsVersionOnlyByItsOwnDeletion`.

**Cost.** One walk over the shard's locks for every 48,000 deletions.

**Left.** With `document_participant_placement: coordinator`, the participant is on another node, and would need a new message and a lease for its keys. `deletionsFailNoReadOfAnAbsentDocumentAtACoordinator` is expected to fail.
