# One document or collection stalled the replay of a whole shard

`clients8-4` and `clients8-5`, found by a tester of clients and connectors, and leads of a tester of the stores.

**Symptom.** MongoDB returned to an older state. All collections of a shard answered RETRY if that state had an index that rejected one document, a lost collection, or another program's write.
If a unique index made the replay repeat a page in single flushes, it applied edits to a document that it had already deleted, and failed on them.

**Cause.** Each rejection failed the replay. A deleted record has no version that shows which changes it had.

**Fix.** `ReplayDeferrals` turns the retained changes of such a document into unflushed ones again, and the ordinary flush holds back only that document or its collection. They are retained a second time when they are flushed, so a replay omits repeated versions.
Single flushes skip an absent document that a later flush of the page deletes, and the next page is merged again.

**Tests.** In `DeferredWritesTest`: `documentThatAnOlderStateRejectsIsServedFromTheLogAndAppliedOnce`, `damageToOneCollectionOfAnOlderStateDelaysOnlyItsReplay` and `replayOfSingleFlushesRepeatsNoEditOfADocumentThatItHasDeleted`.

**Cost.** A retained change also stores its document's size. A deferred document's write time becomes that of the replay. Past 20,000 unflushed changes or 48 MiB, the replay waits as before.
