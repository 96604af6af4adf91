# A replay reordered flushes under a unique index

`stores7-1`, found by a tester of the replay of documents.

**Symptom.** One document had given up a value of a unique MongoDB index, and another had taken it. Their replay failed with E11000 for ever, and the shard served nothing.

**Cause.** A page merges many flushes by document, so it writes states in an order that the database never saw.

**Fix.** After a rejection, the replay repeats one flush at a time. A stored record no longer ends between the changes that one flush made to a document.

**Tests.** `DeferredWritesTest.replayRepeatsTheOrderOfFlushesThatAUniqueIndexNeeds`.

**Cost.** That replay takes a read and a transaction for each lost flush. By reading, it can still be rejected if an earlier batch of the same page has already written a value's last holder. The index must then be dropped.
