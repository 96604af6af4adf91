# A second coordinator shard served half a transaction on old images

`history7-2`, found by a tester of client histories.

**Symptom.** The coordinator and row nodes rebooted on images that lacked one transaction of `coordinator-0`. Only that shard stopped. Each read through `coordinator-1` returned the new document with the old row.

**Cause.** A participant records only the coordinator's position, so the row shard's position was recorded only in the lost log of `coordinator-0`. `DependencySurvey` counted the old coordinator replicas as a complete answer.

**Fix.** Each answer also has the end and the term gaps of the member's coordinator logs. While those lack a recorded position, every shard that resumed without proof keeps its gaps and serves no member, except the metadata shard. See [outdated replicas](../../docs/internals/old-disks.md#restart-epochs).

**Rejected.** Propagating the coordinator shard's stop would race with the other shards, which drop their gaps on the same answers. A first attempt also kept such shards from ending their probes, which left the intact document shard without a leader.

**Tests.** `LastCopyTest.oldImagesThatStartFirstServeNoOtherCoordinatorShard` and `oldImagesThatStartWithAllNodesServeNoOtherCoordinatorShard`.

**Cost.** The answer is longer. After a coordinator shard has lost a commit, intact shards that restarted without proof also stop serving, until a salvage or a restore; they have leaders and show no warning of their own. This fix first [stalled healthy shards](rebuild-after-a-reboot-stalls-requests.md). The check needs answers from a majority of the coordinator shard.
