# On an overloaded MongoDB, reads for doomed requests starved the flushes

Entry: none. Found by `DatabaseOverloadTest`, which began to fail after unrelated changes.

**Symptom.** From 12 s after a twentyfold fall of capacity, a period of 8 s had 377 commits, where the test asks for over 432. The test had passed by chance: with the fall moved by 7 ms, 0.6.0 has 254.

**Cause.** A shard admitted writes until 500 keys waited to be read, however slow the reads were. A log of the simulated calls showed about 2,700 records read in 14 s, most of the capacity, while hardly any request committed. Flushes timed out beside those reads, and their documents were read again.

**Fix.** A shard also counts as congested while more keys wait than its present batch holds, or a read has run for 500 ms.

**Tests.** `DatabaseOverloadTest.commitsFollowACapacityThatFallsTwentyfoldAndRisesAgain`, unchanged. With the fix, `commitsContinueRightAfterATwentyfoldFall` passed at its own offset, but its bound was missed at three of five. So it now asks for commits in each second, and was expected to fail until [a later fix](sudden-overload-of-mongodb-stopped-commits.md).

**Options.** Each ran with the fall at five offsets, in the simulator. No real `mongod` was measured.

| Rule | Periods over 432 commits, of 15 | Commits from 3 s to 12 s |
|---|--:|---|
| The batch limit alone | 13 | 43 to 425 |
| A read of 500 ms alone | 14 | 110 to 525 |
| Both | 15 | 110 to 525 |
| Both, with 250 ms | 14 | 136 to 533 |
| Both, with 1 s | 13 | 59 to 469 |
| The batch limit, and `BacklogLimit` kept through failures | 14 | 43 to 425 |

The last admitted up to twice the capacity, from a growing backlog. Keeping the cache through a timeout would save the repeated reads, but that cache may hold what a replaced primary answered, so it was not tried.

**Cost.** While MongoDB stalls, a shard with a pending read delays all its commits after 500 ms, where those on cached documents went on for up to 2 s. The first 12 s after the fall still have seconds with few commits.
