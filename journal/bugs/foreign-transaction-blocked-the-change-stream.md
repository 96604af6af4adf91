# Another program's open transaction stopped every collection

`stores8-7`, found by a tester of the stores. It came with the fix of `stores7-6`.

**Symptom.** Another program updated a document, and again in a transaction that stayed open. All collections of the database answered RETRY until that ended.

**Cause.** The thread that follows the change stream raised the document's write time, and waited for that transaction. Every read waits for the stream.

**Fix.** `WriteTimeQueue` raises the times on another thread. Until it has, the node does not save its position in the stream, and its shards do not let that collection resume.

**Test.** `DeferredWritesTest.openTransactionOfAnotherProgramDelaysOnlyTheAcceptanceOfItsCollection`.

**Cost.** A node holds up to about 100,000 ids for that. Past those, the stream waits as before.
