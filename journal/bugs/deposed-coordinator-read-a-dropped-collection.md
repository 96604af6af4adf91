# A deposed coordinator returned a read of a dropped collection

`leads-10`, found by a tester who followed up earlier leads.

**How it showed.** A coordinator was cut off with some store nodes, and paused. The other side dropped a collection, created it again and wrote to it.
On waking, the coordinator committed a read with the old value.

**Cause.** Only a shard's current leader raises its `CatalogFence`. A read without an id and an interactive step log nothing, so nothing told the old leader that its fence was stale.

**Fix.** `Attempt` confirms the coordinator's term after the reads of every step whose result is not logged, and checks the fence after that. A confirmation in parallel with the reads
would be faster, but a drop could complete between the two.

**Test.** `StaleLeaderTest.coordinatorReturnsNoUnloggedResultBeforeItsTermIsConfirmed`, for one-shot reads, steps and commits without an id.

**What failed.** The control case of `DocumentScanTest.staleParticipantConfirmsNoRangeThatGainedAKey` expected a deposed coordinator to commit a read. It now expects both
participants to confirm the first attempt, and the coordinator to answer RETRY.

**Cost.** Each one-shot read and each step takes a round trip to the coordinator's followers, with no disk write, and holds its locks meanwhile. One-shot writes are unaffected.
