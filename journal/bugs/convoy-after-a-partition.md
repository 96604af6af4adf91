# After a partition, busy keys stayed in a convoy for half a minute

Entry: `stress6-5`. Found by a tester of load.

**Symptom.** With a round trip of 120 ms, the backlog of a partition of 5 s was still 540 to 660 check-ins after 24 s, and the p99 was 29 s.

**Cause.** Write groups dissolved into single transactions, each of which needs its own turn on the busy keys, so later groups timed out too. That had two causes. A timeout on a row always dissolved a group. And over a link with a round trip above 100 ms, the coordinator gave up before the shard's LOCK_TIMEOUT arrived, and took the silence for a failure of one member.

**Fix.** After a timeout on a row, the members that need the same rows stay one group, with their position in the queues and their whole timeout. One member's locked row thus still fails no other. A shard's silence past its deadline counts like its LOCK_TIMEOUT.

**Tried.** With the first change alone, the script still failed twice, with a backlog of 413 and 470 after 24 s. A simulation of ten vehicles recovered equally fast with and without the fix, so it was not kept.

**Tests.** `WriteGroupTest.membersThatNeedTheSameLockedRowStayOneGroupAfterATimeout` and `groupStaysTogetherIfItsLockTimeoutArrivesLate`. The script passed in three runs of three, on four cores of a busy machine. The two that were read took 16 and 18 s, including the 5 s for which the backlog must stay low. `history-7`, the same load on saturated cores, passed in its one run.

**Cost.** None before a timeout. Members that need different rows still run alone after one.
