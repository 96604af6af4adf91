# Leads on replication and storage

| Lead | State |
|---|---|
| A dead node's replica is copied again and again to a spare that is not full, but too small. | [Fixed](../bugs/replica-was-copied-for-ever-to-a-node-where-it-did-not-fit.md) |
| An archive's base, a split's mirror or an only replica takes a damaged MANIFEST for an earlier checkpoint. | Fixed: [exports and mirrors](../bugs/damaged-manifest-spread-to-other-replicas.md), [an only replica](../bugs/cut-manifest-made-a-start-delete-table-files.md) |
| An export that misses a table file repairs nothing. | Fixed: it counts as damage (`RocksExportTest.exportReportsADeletedTableAsDamage`) |
| A suspended replica that reads damage halts its node. | [Fixed](../bugs/damage-read-by-a-recovery-halted-the-node.md) |
| A damaged log keeps its space until every replica has recovered. | No bug: it may be the last copy of a commit, so the node [waits for space](../bugs/damaged-log-on-a-full-disk-stopped-the-node.md). A log larger than the free space was not run. |
| Two drivers of a recovery store different epochs with one number. | [Fixed](../bugs/member-adopted-the-epoch-of-an-expelled-driver.md) |
| A move back to five replicas ends early after an unreported move to three. | [Fixed](../bugs/growth-after-an-unreported-reduction-ended-early.md) |
| A node from a third zone leaves one zone a majority while another node is dead. | Refuted by a run of the present planner: `PlacementTest.nodeOfAThirdZoneLeavesNoZoneAMajorityWhileAnotherIsDead` |
| A coordinator replica with outdated answers to its probe suspects a loss throughout a cut, so that each election stops the cluster for 3 s. | [Fixed](../bugs/outdated-probe-answers-stopped-the-cluster-at-each-election.md) |
| A term gap outlasts the truncation of its entry, and then contains the position of a split's seal. | [Fixed](../bugs/gap-of-a-deposed-leader-contained-a-seal.md) |
| A former directory is recognized only if its node's record has the latest generation. | [Fixed](../bugs/former-directory-joined-a-later-generation.md) |
| A former directory never gets the lease in a salvaged cluster. | [Fixed](../bugs/salvaged-former-directory-got-no-lease.md) |
| A node that has moved back lacks the lease while one of its shards has no leader. | No bug, by reading: nothing shows yet that it is current, and `accept-move` ends the wait. |
| The metadata shard starts on old images that lack a schema change, but no member. | [Open](../bugs/images-lost-a-schema-change-unnoticed.md), shown in the simulator. |
| A new metadata leader accepts a retried `cluster add` of a lost member before its first comparison. | [Fixed](../bugs/new-metadata-leader-added-the-lost-member.md) |
| The images overwrite the log of a later member while it stops them. | Not examined. In the simulator, the current disks then serve the commit. |
| A shard stays on a leader without the lease, although another voter holds it. | Not examined. Seen once, in [`repairs10-2`](../bugs/nodes-that-moved-back-during-an-outage-got-no-lease.md). |
| An accepted move revokes all records, so a former directory is not recognized until its node has rejoined. | Not examined |
| A moved node counts as settled before it has its lease. | [Fixed](../bugs/moved-node-was-settled-without-its-lease.md) |
| A node that old images have added stops the current disks. | [Open](../bugs/node-added-by-images-stops-the-current-disks.md) |
| `NodeLeases.peerHolders` is not refreshed during a database outage, so a restarted node may join the lease through a stopped peer, and `hasRenewingVoter` then exempts former directories. | Not examined |
| After images have added a lost member again, a move to it overwrites its logs. | Not examined |
| The stop for a lost member, or the lease of moved nodes, fails with MongoDB, five replicas, splits or a rollback to 0.6.0. | Not examined |
