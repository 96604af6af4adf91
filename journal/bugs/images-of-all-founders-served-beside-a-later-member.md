# Images of all founders kept serving beside a later member

**Name:** `last9-1`. **Found by** a tester of the promises. Release 0.6.0 has it too.

**Symptom.** Three nodes started on images from before a fourth was added. When that one returned with its current disk, all four served the old value and took writes. The guarantees say that such images stop once a member reaches them.

**Cause.** `DependencySurvey` counts the members of the images' own metadata, which all answer. So the shards skip no terms, and have no gap to compare. `MetadataCache` then adopted the later metadata, which the metadata shard lacked. If the images had passed that version, the later node adopted theirs.

**Fix.** A committed copy with a member that a later version lacks proves a loss, and [stops all transactions](../../docs/internals/old-disks.md#restart-epochs). The stop ends 3 s after the proof does, as when the current disks return.

**Why no healthy cluster stops.** Each copy with a founding id is a committed version, and no change drops a member. So within one history a later version has all members of an earlier one.

| Case | Why it shows nothing |
|---|---|
| A lagging or deposed leader | It reads its copy first, and then confirms its leadership, so its register has every version committed before. |
| `replicas: 1` | The same: a version spreads only once it is synced. |
| A node of `cluster.yaml` that was never added | The file is not read. That node's copy is version 0 or one of the cluster's. |
| A removed or expelled node | It stays in the list, and its heartbeats are ignored. |
| A restore | It has another founding id. Its first versions are uncommitted, and have none yet. |
| `cluster recover` | It requires the shard to hold every reported version, and a node with a later one gets no epoch. After a salvage nothing is compared. |
| Drained founders on old images | Their leader is no holder in the newer copy, and reports nothing. |

**Rejected.** Counting the nodes of `cluster.yaml` as members: one that is never added would keep the gaps for good, and an old file lists none. Stopping whenever a copy's version is above the shard's: an isolated copy that has only marked a node as dead could then stop its original for good.

**Tests.** `LateAnswerTest.imagesOfAllFoundersStopWhenALaterMemberReturns` and `LostMemberTest`. The script passes with the old and the current `cluster.yaml`, and with a node that holds no replica.
In the 2,400 seeds from 1010000001, no node sent the notice or refused a copy. Once a leader's register lacked a member, and that leader was not confirmed.

**Cost.** A healthy cluster sends no further message. A node from another history of the cluster, which added it, stops the cluster [until a restart without it](adding-a-lost-member-deleted-its-replicas.md). If the images have passed its version, `cluster recover` does not ask that node, and reports no loss.

**What remains.** If the metadata shard has left all nodes that the images know, its real leader lacks nothing, and a shard that has not moved keeps serving. `LostMemberTest.imagesOfStoreNodesStopWhenTheLaterCoordinatorsReturn` is expected to fail. The images' own leader cannot report that: it does not know whether any shard still runs on them, and its notice would stop a healthy cluster beside drained founders.

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
