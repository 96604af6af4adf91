# Discarded metadata returns after a vouch

**Name:** `recheck2-core-1`. **Found by** a tester of the fixes in the core.

**Symptom.** With three replicas, `lost_a` and `lost_b` are created while n1 is stopped. Then n2 goes down, n0 gets an empty disk, n1 starts, and the operator vouches for n0.
The application creates `invoices` and commits a document there. Once n2 returns, `invoices` is UNKNOWN_COLLECTION, and `lost_a` returns that document. `status` has no warning.
The tester saw it in 4 of 4 runs, and not if the lost history had no schema change. In 0.3.0, `lost_a` returns the document too.

**Cause.** Raft discards n2's log of the metadata shard, but n2's copy of the metadata has a higher version, and `Topology.adoptIfNewer` compares only versions.
Every node adopts that copy, and `MetadataService.onRequest` writes it over the register ([an earlier fix](vouch-revived-moved-replicas.md) assumed that this is safe).
The two histories also gave the same id to different collections.

**Fix.** The high bits of a version hold an [epoch](../../docs/internals/old-disks.md#copied-directories-and-host-moves) that follows from the leader's term, and every vouch raises it.
The leader accepts no change before it has skipped to its epoch, so a returning copy is either a successor of the register or lower.
It skips once all shards serve or all members are reachable, since only a silent shard can hold data under the discarded ids.
A node ignores the leaders of a later epoch until it has adopted that metadata, so its gateway cannot write under a reused id.
A vouch for a replica below its floor skipped no terms, and now does.

**Rejected.** Skipping schema ids marks them as dropped, and PostgreSQL and MongoDB would then drop the tables, attached ones included.
Skipping versions only at the first change lets a discarded drop delete later commits.

**A drop that returned before the epoch.** While a shard had not served since the vouch, a returning node's changes still took effect. On nine processes, a discarded drop
thus deleted a commit made after the vouch. A coordinator now starts no transaction from a vouch for an empty replica until the epoch has started (`LossBarrier`).
It recognizes such a vouch by the step from a term that it stores.

**Tests.** `OutdatedDirectoryTest.collectionCreatedAfterAVouchSurvivesTheReturnOfANodeWithDiscardedMetadata`, `DiscardedMetadataTest` and `DivergenceTest.vouchBelowTheFloorSkipsTerms`.

**What remains.** The drop still returns if the vouched disk was an old image, which the operator declared intact.
`DiscardedMetadataTest.dropThatAnOldImageLacksDeletesNoCommitThatPrecedesTheReturnOfASilentShard` was expected to fail.
Suspending transactions after every vouch made that test pass, and was undone: no running node can tell this vouch from a right one, which must resume
its shards while another is silent (`vouchForAnIntactDiskResumesTransactionsWhileAShardIsSilent`). With `replicas: 1`, that is every vouch for a silent node's peer.

**Cost.** After a vouch for a replica of the metadata shard, schema changes, cluster changes and moves wait while a shard does not serve and a member is unreachable.
The same holds once in 2,048 elections of that shard. After a vouch for an empty disk, all transactions wait as well.
A vouch for a replica that is catching up forces an election. A coordinator shard stores one more key after a vouch.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
