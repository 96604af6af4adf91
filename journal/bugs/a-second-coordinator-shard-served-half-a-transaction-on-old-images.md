# A second coordinator shard served half a transaction on old images

`history7-2`, found by a tester of client histories.

**Symptom.** The coordinator and row nodes rebooted on images that lacked one transaction of `coordinator-0`. Only that shard stopped. Each read through `coordinator-1` returned the new document with the old row.

**Cause.** A participant records only the coordinator's position, so the row shard's position was recorded only in the lost log of `coordinator-0`. `DependencySurvey` counted the old coordinator replicas as a complete answer.

**Fix.** None yet.

**Tests.** `LastCopyTest.oldImagesThatStartFirstServeNoOtherCoordinatorShard` and `oldImagesThatStartWithAllNodesServeNoOtherCoordinatorShard` are expected to fail.
