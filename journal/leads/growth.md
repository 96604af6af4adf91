# Leads on splits and upgrades

| Lead | State |
|---|---|
| After an import during an upgrade, a leader of 0.5.0 can neither abandon a split nor report a move. | [Fixed](../bugs/import-stored-a-catalog-that-old-nodes-misread.md) with its cause, column traits included |
| A drain, a dead or expelled node, or another replica count strands the pending splits. | [Fixed](../bugs/failed-leaving-node-deadlocked-the-splits.md): the plan is renewed for any inactive node or wrong count. `SplitFaultTest` runs a leaving node, an expulsion and a changed count; a drain was only read. |
| A split waits long for a voter that returns under load. | By reading, a split waits until every voter has caught up, so that none copies the whole child. Whether a large shard catches up under load was not run: that needs idle cores |
| A drain that cannot finish pauses its shard up to 50 times. | [Fixed](../bugs/split-paused-a-shard-with-a-rejected-commit.md) for a database that rejects commits. It is [open](../bugs/attempt-in-doubt-prolonged-the-drains.md) for an attempt that stays in doubt. |
| The child of a split counts as uncompared while a member is down. | [Open](../bugs/child-of-a-split-counted-as-uncompared.md) |
| A MongoDB finding omits the child of a concurrent split. | Refuted by reading: `ForeignWriteLog.addNewShards` adds later shards before the publication |
| A resent commit with the parent's handle gets UNKNOWN while the metadata shard has no leader. | [Fixed](../bugs/parents-handle-needed-the-metadata-shard.md) |
| A node stays full after successive splits. | [Fixed](../bugs/successive-splits-filled-the-disks.md) in that they no longer fill it. It is open for a node that 0.6.0 has filled, which needs more space, as two runs showed. |
| The manual says that every request splits a shard again, but one is ignored while its split is pending. | No bug: that makes the request safe to repeat, and the manual now says so |
| Commands of 0.5.0 fail untidily on a finalized cluster. | No bug in this release: they change nothing |
| The heap grows with the square of the splits, and nothing limits the open files. | [Fixed](../bugs/splits-exhausted-a-node.md) |
| A request for 4,096 shards stalls a loop for 3.5 s. | [Fixed](../bugs/splits-exhausted-a-node.md). Its projection took 183 to 316 ms in three calls on shared cores. Elections were not counted. |
| The finalization checks only one node's token file. | [Fixed](../bugs/finalization-checked-one-token-file.md) |
| `status` offers a rollback while an upgrade from 0.1.0 waits. | [Fixed](../bugs/status-offered-a-rollback-to-an-early-release.md) |
| After a kill, an attempt to split is abandoned with "mirror id is N, expected more than N". | No bug, by reading: a restarted replica may not create its attempt's mirror twice, and the next attempt has a higher id. It counts toward the ten failures, but each needs another restart during an attempt, and a finished split resets the count. |
