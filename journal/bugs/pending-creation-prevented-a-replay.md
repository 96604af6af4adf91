# A pending creation of a collection prevented every replay

`clients10-5`, found by a tester of the clients. **Partly open.** [The stop at a state from before an attachment](state-before-an-attachment-stopped-every-collection.md) caused it.

**Symptom.** MongoDB failed during a `collection create`, and returned to a state of a few seconds before. The document shards stopped, although they had every lost commit.

**Cause.** A shard learned that a collection was created, and not attached, only from its registration, which follows the flush and may fail. It took an unregistered collection for an attached one, and so gave up all earlier states.

**Fix.** A flush whose catalog has an unregistered collection first reads the markers of the attachments. If it then commits, a collection without a marker counts as created. A pending attachment still prevents the replay.

**Left.** If MongoDB stays reachable while the creation fails, the shard reports that collection as stopped, and every stop gives up the earlier states. It takes a second fault to notice that, and the shards then stop safely.
An exception needs the kind of each stop in `DataProblems`, which has only its message; that was not built.

**Tests.** In `DeferredWritesTest`: `failedCreationPreventsNoReplay` and `failedRegistrationOfAnAttachmentPreventsAReplay`. `creationThatStaysPendingPreventsNoReplay` is expected to fail.

**Cost.** One more query in the first flush after a creation, and in each flush while an attached collection is pending or lost.
