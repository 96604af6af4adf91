# An archive stayed `current` after its store had lost writes

`operator7-4`, found by a tester of the operator's tools.

**Symptom.** After a failover to a standby that lacked the last seconds, no later point restored.

**Cause.** The writer continued from the chain ends in its memory.

**Fix.** Before each point it reads the previous point and each new base back, and after any failure it lists the new segments. If one is missing, it starts again from the store. A base lists its parts before it is stored.

A store that loses only segments of the current round, with no failed request, still goes unnoticed until `archive verify`. `ArchiveTest.storeThatHasLostASegmentOfTheCurrentRoundGetsItAgain` shows that, and is expected to fail. Listing in every round was rejected, since a directory can have 100,000 segments.

**Test.** `ArchiveTest.storeThatHasLostItsLatestWritesGetsThemAgain`.

**Cost.** One more read for each point.
