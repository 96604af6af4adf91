# Discarded metadata returns after a vouch

**Name:** `recheck2-core-1`. **Status:** open. **Found by** a tester of the fixes in the core.

**Symptom.** With three replicas, `lost_a` and `lost_b` are created while n1 is stopped. Then n2 goes down, n0 gets an empty disk, n1 starts, and the operator vouches for n0.
The application creates `invoices` and commits a document there. Once n2 returns, `invoices` is UNKNOWN_COLLECTION, and `lost_a` returns that document. `status` has no warning.
The tester saw it in 4 of 4 runs, and not if the lost history had no schema change. In 0.3.0, `lost_a` returns the document too.

**Cause.** Raft discards n2's log of the metadata shard, but n2's copy of the metadata has a higher version, and `Topology.adoptIfNewer` compares only versions.
Every node adopts that copy, and `MetadataService.onRequest` writes it over the register ([an earlier fix](vouch-revived-moved-replicas.md) assumed that this is safe).
The two histories also gave the same id to different collections.

**Suggested fix.** Order copies by the term of the metadata leader that wrote them, then by version, or skip many versions in the first write after a vouch.
Skip schema ids too, since intact shards still hold data under the lost ids. Adopt a copy into the register only before its first change after the vouch.

**Test.** `OutdatedDirectoryTest.collectionCreatedAfterAVouchSurvivesTheReturnOfANodeWithDiscardedMetadata`, expected to fail.
