# Members missed a schema change that a removed node had proposed

Found by the simulator: seed 7250167 at `aae46813`.

**Symptom.** A collection was created through a removed node that still ran. Every write to it through that node then got RETRY.
The seed is rare because its client must choose that node nine times in a row. A member would fetch the catalog for a name that it does not know.

**Cause.** Only the proposer learned a new version of the metadata, and spread it by its heartbeats, which members ignore once it is removed.
The participants thus waited for a catalog that nothing sent them.

**Fix.** The node of the metadata shard's leader adopts each version once it is durable.

**Test.** `MetadataPropagationTest`.

**A wrong test.** The fix changed the schedule of `FeedCheckerTest.replayMayTakeLongerThanTheFinishTimeout`, which then failed. It waited 30 s for a replay that its own delays
make last 26 to 35 s over five seeds without the fix, and 26 to 34 s with it. It now waits 60 s, and asserts that the replay did outlast the checker's timeout, which stays 10 s.

**Cost.** No further message.
