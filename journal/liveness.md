# Liveness failures in the simulator

Four of 24,000 seeds on release 0.5.0 made no progress in time. None gave a wrong answer.

## Large entries were stop-and-wait

Seeds 340002105 and 340007171 at `479c4ee2` grew one replica to three, and the learners never caught up. A single replica commits without a round trip,
so its log grew by several large entries for each round trip, while a peer got one. The seeds had small limits; in production an entry is large above 2 MiB.

| Option | Result |
|---|---|
| Slow the leader down to its learners | Not built. A new node would delay commits. |
| Send every later append through the queue of fragments, which is in order | Not built. Under load that queue never empties of the group's appends, so one large entry would put all later small ones behind other groups' transfers. |
| **Do so only while the unsent backlog is large too** | Chosen. A small backlog waits one round trip, as before. Both seeds pass, and the first settles in 14 simulated seconds, where it had timed out after 34. |

## A saturated shard never drained

Seed 350007377 at `d1ccde97` reported a pending coordinator split. Two guesses were wrong: that coordinator shards drain, and that lock waits held the drain up.
The split was queued behind that of a document shard. That shard stages one large intent at a time, and had a backlog of about 800 ms.
Its drains made steady progress, but each was cancelled after 150 ms, 200 ms and so on, and the backlog returned during the pause of 1 s. The 18th succeeded, after about 10 s of useless pauses.

Doubling the timeout would also double the pauses of a shard that waits for a dead coordinator. So from the second drain on, the timeout counts from the last attempt that ended. The seed then needs three drains.

## A fault after the last repair

In seed 340007082 at `479c4ee2` the simulator was wrong. Healing cancelled a pending failure of the log's fsync, but not that of a checkpoint. It stopped the only node 2.4 s later, and the restart had to wait for its database lease again.

The 12 s that a failed database call adds to the deadline now apply only while the process that saw the failure runs, and end 2 s after the lease is taken over.
