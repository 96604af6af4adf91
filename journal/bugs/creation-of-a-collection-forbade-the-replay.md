# The creation or drop of any collection forbade the replay

A lead of a tester of the stores.

**Symptom.** If MongoDB returned to a state from before a `collection create` or `drop`, or one was recorded before the replay began, all shards stopped, and their acknowledged writes needed a backup.

**Cause.** A catalog does not tell a created collection from an attached one, whose documents arrive without changes. So every change of the collections ended the window.

**Fix.** The database's attachment markers tell them apart. Only a new collection that is not known to be created empty ends the window. The replay's first write creates and drops the others.

**Test.** `DeferredWritesTest.replayRepeatsTheCreationAndTheDropOfACollection`. The case `creation` of `olderStateThatNoReplayCanRepairIsNotServed` became `attachment`.

**Cost.** One more query for each verification of the registration.
