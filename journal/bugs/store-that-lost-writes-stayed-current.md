# An archive stayed `current` after its store had lost writes

`operator7-4`, found by a tester of the operator's tools.

**Symptom.** After a failover to a standby that lacked the last seconds, no later point restored.

**Cause.** The writer continued from the chain ends in its memory.

**Fix.** The writer looks up the previous point, each new base and each new segment before it publishes a point, and again afterwards, with a new catalog. A loss after the second check takes the point too, which the next round notices.
If an object is missing, it starts again from the store. A new writer checks the latest point in the same way, and gives a shard with a missing object a new chain. A base counts only if its new parts are listed after it was stored.

The first fix listed the segments only after a failed request, since a directory can have 100,000 of them, and so missed a loss within one round. A round usually adds one segment with a known name, which one request confirms.

**Tests.** In `ArchiveTest`: `storeThatHasLostItsLatestWritesGetsThemAgain`, `storeThatHasLostASegmentOfTheCurrentRoundGetsItAgain`, `pointsAfterOneThatHasLostAnObjectRestore`, `baseThatHasLostAPartIsReplaced`.

**Cost.** For each point, two reads of its predecessor and two `HEAD` requests for each shard that has written, on 8 threads. A loss between the first check and the publication leaves that one point damaged, and it is never reported as published.
