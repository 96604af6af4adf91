# Liveness failures in the simulator and the reproductions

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

## A gateway that is not a member yet

In seed 400001910 at `9dceceb3`, replacement nodes waited to be added after a recovery. Each request to one of them waited its whole timeout for the schemas, and three in a row passed the deadline.
That read now fails once the metadata shard has no reachable leader, as a request for any other shard does. The seed passes.

## Busy keys after a partition

`history-7` reads and writes a row and a document of 1,000 vehicles through a partition of 5 s, on four saturated cores. Release 0.5.0 needed 15 to 26 s to recover, and 0.4.0 about 14.
A coordinator shard locked rows before documents only for a document on which it had had a victim. In a backlog every key is contended, so that cost a deadlock for each document and shard.

| Change | Result |
|---|---|
| None | 15 s and 3,700 victims in one run. The time includes the 5 prompt seconds that the script demands. |
| Frequent deadlocks on different documents put all one-shots of the shard in order | 10 s and 960 victims |
| Count only victims that await a document, to exclude cycles of rows | Dropped. In a scripted test all 100 victims awaited the row. |
| Every member's shard learns, and not only the victim's | Without it the same test still had 100 victims of 100: the ordered side was always the younger, so the other never learned. With it a test of 200 keys has at most 50. |

The first threshold was 4 deadlocks above one attempt in 200. After the loss of a site, the median then stayed one far round trip higher for 3 s, and with one in 50 it did not. The threshold then became 32 above one in 50, and later 20.

**That did not cure the script.** At a load average of about 50 on 32 cores, it took 15 s once, and over 25 s three times. At a load average of about 40, in consecutive runs, 0.4.0 took 24 s and the final code 14 and 8 s. So the outside load matters more than the release.
Victims were few in the slow runs. A second cause remains, which a simulation with hops of 40 ms reproduces:

1. Credit windows allow queues of up to 500 ms on saturated cores, so a busy document changes hands only two or three times a second.
2. Each coordinator shard still starts a write group on it every second.
3. A group that times out on a row runs again as single transactions, and each of those needs a turn of its own.

| Variant, not kept | Simulated backlog after 18 s, from 1,389 |
|---|---|
| None | 1,560, and growing |
| No refusal dissolves a group | 992. One member's locked row could then fail all others. |
| The same, and at most two groups run on a document | 768 |
| Reruns absorb the waiting group | 1,553 |

With `admission_window=192` in place of 1,536, one run on real processes took 11 s under the same outside load.

## Scripts whose setup or expectation is obsolete

| Script | Why | Replacement |
|---|---|---|
| `leads-6`, `leads-7` | They need one replica on two hosts, which is refused. | Both pass on 0.6.0 with three replicas; `leads-6` then replaces four nodes by three. |
| `postgres-9` | A dump now counts as changed outside Twofold. | It passes with `table attach --all` after the move. |
| `operator-10` | Since 0.5.0 that resend gets ID_CONFLICT with the outcome COMMITTED, as the changelog says. | `ExtendedYearResendTest` checks that outcome. It is weaker than the script, which demands a duplicate. |
| `postgres-4` | PostgreSQL refuses to make a guarded table a partition. | `ForeignChangesTest.postgresRefusesToGiveATableAParent` |
| `storage-5` | `cluster vouch` is gone. | [The tests of moved directories](cluster-recover.md) |
| `feed-1` | A heap of 1 GiB admits three of its four uploads at once. | `LargeCommitTest`, `LargeEntryTest` |

## A header that exceeded a lowered limit

In seed 730004931 at `afd53a87` the simulator was wrong. Raft fragments a payload of over half of `ordered_message_bytes`, and leaves the rest to its header: 2 MiB in production, and 128 bytes under the lowered limit.
The incarnations and term gaps of a much moved group exceeded that. Counting the gaps as payload only moved the failure to a later message. The simulator now allows 512 bytes, and fragments the same messages as before.
