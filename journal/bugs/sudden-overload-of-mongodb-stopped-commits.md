# A sudden fall of MongoDB's capacity stopped commits

Found by `DatabaseOverloadTest`, whose first 12 s after the fall had been skipped.

**Symptom.** After a twentyfold fall, several seconds had no commit, and later periods of 8 s missed 90% of the capacity by chance.

**Causes and fixes.** A log of the simulated calls showed four.

| Cause | Fix |
|---|---|
| Each new read admitted writes for another 500 ms, so reads of 20 to 45 keys ran for 2 to 3 s, for expired requests. | `ReadQueueLimit` admits what the last read's rate serves in 500 ms. |
| Nine flushes had started before the first counted as slow, and all timed out. | `FlushLimiter` starts none while the running ones have over twice the usual number of documents. A node's shards share the batch size, which falls to 10. |
| A timeout stopped the collection on its shard until each document of the batch was written, for 20 s. | Only a document's second timeout does. |
| A shard committed only at the end of its flush, in bursts. | `BacklogLimit` admits up to 50 writes in advance, at the rate of the flushes. |

**Results,** in the simulator, with a capacity of 60 commits a second after the fall.

| | Offsets of the fall | Fewest commits in one second after the third | Commits in a period of 8 s |
|---|--:|--:|---|
| Before | 7 | 0 | 211 to 800 |
| After | 12 | over 30 | 450 to 502, from 12 s on; 1,174 to 1,304 in the first 12 s |

**Tests.** `commitsContinueRightAfterATwentyfoldFall` is no longer expected to fail. `commitsFollowACapacityThatFallsTwentyfoldAndRisesAgain` now checks its first 12 s too.

**Tried.** Smaller batches alone were as uneven. Draining only after 20 s helped little, and let the backlog grow under twice the capacity.

**Cost.** An overloaded shard holds up to 50 more unflushed writes. In a burst, a flush can wait for the end of another.

**On a real `mongod`,** later: one run with 12 shards on four cores of a busy machine, at 1,500 puts a second. While `mongod` ran for 5 ms of each 100, for 40 s, every second had 66 to 716 commits. The full rate returned in the next second. The old code was not run.
