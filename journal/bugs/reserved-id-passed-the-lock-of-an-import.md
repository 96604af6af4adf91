# A client's transaction with a reserved id passed the lock of an import

A lead without an entry, confirmed by a developer.

**Symptom.** During an unfinished import, a client's read with the id `twofold-import/read` saw the batches so far, and a write with an id such as `twofold-import/1/deposit` committed.

**Cause.** `ImportFence` recognized the node's own bounds check by its id, and a batch by the prefix of its id.

**Fix.** The read's id passes only in a call of the node itself. A write passes only with the whole form of a batch id, which includes a digest of 32 digits.
The import is a client itself, so a writer that deliberately imitates such an id still counts as the import.

**Test.** `ImportLockTest.reservedIdOfAClientDoesNotPassTheLock`.

**Cost.** None.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
