# After a reboot of all nodes, requests stall while an empty disk is rebuilt

Entry: `last7-1`. Found by a tester of the fixes.

The fix of `history7-2` caused it.

**Symptom.** Six nodes with two shards of each role rebooted, one with an empty disk that was rebuilt slowly. In 20 s, eight clients committed 702 to 1,572 transactions with a p99 of 0.6 to 1.6 s, in three runs. Before that fix, two runs had about 4,000 with a p99 under 80 ms. Every request committed.

**Cause.** The term gaps stay until the rebuild ends, so `DependencySurvey` asks that node every second. Each answer has newer coordinator positions than the cached coordinator logs. Until those are renewed, the shards with gaps serve nobody. If the coordinator shard's nodes were down, its logs could not be renewed, so one late answer stopped unrelated shards until they returned. A tester of the core showed that as `core8-4`.

**Fix.** `CoordinatorAudit` counts a position as missing only against logs that were requested after it arrived, or within a gap. Until then only the new answer is withheld. If most of the coordinator shard is unreachable, the answer counts and the gaps stay.

**Tests.** `LateAnswerTest.rebuildAfterARebootOfAllNodesDelaysNoRequest` and `answerThatAnUnreachableCoordinatorShardCannotConfirmStopsNoShard`.

**Cost.** A coordinator shard's loss that no reported gap shows is noticed one request for its logs later. Its reporter is not served meanwhile.
