# A former host elected a second leader of one term

Found by a model of Raft's membership changes, and reproduced on the product's replicas without restart epochs.

**Schedule.** Node 4 joins {1, 2, 3} in place of node 3. Only it receives the joint configuration, campaigns, gets the vote of node 1, and is paused. Node 2 moves to another host, node 1 returns on an image, both recover without node 4, and term 2 gets a leader. Node 2 returns to its former host, whose witness is valid, and votes for node 4. At most one disk was old at a time.

**Cause.** A candidate discards the votes of a superseded start, and learns of later starts because each probes the voters (R37). No probe reaches a learner whose configuration the others lack.

**Fix.** A replica that started on its witness asks such a candidate for its committed voters, and votes only once a majority of those has answered (R306, `VoteConfirmation`). One of them knows any later start. The election needs that majority anyway, so it costs two round trips and no availability. It uses the probe's messages, and so needs no gate.

| Rejected | Because |
|---|---|
| A learner does not campaign before its configuration commits | It refuses votes to shorter logs, so one dead voter could leave the shard without a leader. |
| A leader steps down once it learns that a voter was superseded | It has appended an entry of that term by then, which breaks log matching. |
| Every start on a witness awaits a majority | It delays each restart, for a case that only learners have. |

**A wrong guess.** I expected the same schedule with five voters, and with an acknowledgement in place of the vote. Neither can be built: the moved voter's probe must hear the candidate or its first voter, and so takes that term, or that entry as its floor.

**Tests.** `FormerHostTest.learnerWithAForgottenVoteIsNotElectedByAFormerHost` fails without the fix, and `restartedVoterElectsALearnerThatAnotherVoterConfirms` shows that the election still succeeds.
