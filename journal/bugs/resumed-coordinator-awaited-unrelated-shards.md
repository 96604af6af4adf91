# A resumed coordinator shard awaited unrelated shards

`repairs9-1` and `repairs9-2`, found by a tester. Regressions of [the wait for an attempt's other voters](coordinator-on-old-images-aborted-half-a-commit.md), which no release had.

**Symptom.** After a power loss from which the document nodes had not returned, transactions that wrote only rows kept their locks. Each later failover of the coordinator shard locked more rows.

**Cause.** A prepare held at most four other voters, which a write group on a hot row exceeds, and none before the finalization. The shard then awaited every row and document shard. It also waited for attempts that had begun after it resumed, whose commits it cannot have lost.

**Fix.** A prepare lists any number of voters. The shard waits only for an attempt whose term precedes the resumed term. A prepare from before cluster version 7 lists none, and is aborted as in release 0.6.0.

**Tests.** In `LateAnswerTest`: `powerLossLeavesNoAttemptWaitingForAShardThatItDidNotWrite` and `failoverAbortsAnAttemptThatBeganAfterThePowerLossWithoutItsOtherVoters`.

**Cost.** Each prepare record and intent has up to two bytes for each other voter, and one for their count. Before the finalization, old images of a coordinator shard can abort half of a commit, as in release 0.6.0.
