# A write went to a dropped collection after its recreation

Entries: `core2-1`, and `core2-6`, which has the same cause. Found by a tester of histories.

**Symptom.** One node missed the metadata for 0.3 s while a collection was dropped and created again. One check-in committed in the new collection.
A later one, through that node, was COMMITTED too, and kept only its row.

**Cause.** The new catalog was usable at once, while the old one stayed usable until the drop's fence was raised. Only the feed held writes back meanwhile.

**Fix.** A change that introduces a table, collection or column name first raises the fence of the current catalog on every coordinator shard.
A drop after that fence makes the change's token stale.

**Test.** `DelayedChangeTest.writeAfterOneToTheRecreatedStoreDoesNotGoToTheDroppedStore`.

**Cost.** One more read of the metadata, and one more commit on each coordinator shard, for such a change. While a coordinator shard has no leader, it is not recorded.
