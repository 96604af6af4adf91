# A new local cluster dropped a collection that a trial had attached

`transfer6-17`, found by a tester of transfers.

**Symptom.** `local start` dropped a user's collection, with data that predated the trial.

**Cause.** `MongoStore.prepareDatabase` dropped all that the trial's cluster managed.

**Fix.** A collection with an `attached/` marker is handed back, unless the trial had itself created it. Unfinished detachments are finished before the markers are dropped.

**Tests.** `DetachmentTest.endOfATrialDropsOnlyTheCollectionsThatItCreated`.

**Cost.** None.
