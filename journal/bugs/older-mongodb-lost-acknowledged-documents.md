# MongoDB's return to an older state lost acknowledged documents

`transfer6-12`, found by a tester of transfers.

**Symptom.** After a restart on files from 20 s earlier, the shard answered RETRY until the whole cluster was restored.

**Cause.** A document shard discarded its changes once they were flushed.

**Fix.** From cluster version 7 on, `RetainedChanges` stores them for `database_replay_window`, under the fence at which the database had them. `ChangeReplayer` applies those above the found fence, and each record's version tells which it lacks. The replay takes new fences and logs a cursor, since a document batch has no number that a repetition could keep. Each fence carries its leader's random id, so a diverged copy does not pass for an older state.

**Tests.** `DocumentReplayTest`, with failing calls and crashes; in `DeferredWritesTest`, `databaseInAnOlderStateGetsItsLostChangesAgain` and `olderStateThatNoReplayCanRepairIsNotServed`. The fault `OLD_DATABASE` of `verify` now awaits the replay, or the report of a state that it does not cover.

One run of `verify --databases` with that fault swapped the files of a three-member replica set back and forth under load. All four shards replayed twice, and the checker found no violation.

**Cost.** A new stored format. Each flushed edit is written to the shard's log and disks once more, and stays there for the window; the effect on throughput was not measured. A state from before a change of the collections, a split or an accepted foreign write still stops the shard.
