# After a reboot of all nodes, requests stall while an empty disk is rebuilt

Entry: `last7-1`. Found by a tester of the fixes.

**Open.** The fix of `history7-2` causes it. That fix stays, since it ends a wrong answer, and this only delays requests.

**Symptom.** Six nodes with two shards of each role rebooted, one with an empty disk that was rebuilt slowly. In 20 s, eight clients committed 702 to 1,572 transactions with a p99 of 0.6 to 1.6 s, in three runs. Before that fix, two runs had about 4,000 with a p99 under 80 ms. Every request committed.

**Cause.** By reading: the term gaps stay until the rebuild ends, so `DependencySurvey` asks that node every second. Each answer has newer coordinator positions than the cached coordinator logs. Until those are renewed, the shards with gaps serve nobody.

**Tests.** None has been written.

**Next.** No fix has been tried. A position should count as missing only against logs that were requested after it arrived. Also try a late answer while all holders of one coordinator shard are unreachable: the logs cannot be renewed then, which may stop unrelated shards.
