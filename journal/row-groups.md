# Row groups

An expression takes its row's exclusive lock, which is held for two replicated writes. That limits a row to 100 to 200 transactions a second, so they must share a hold, as those on a document do.

## Which key

A check-in with rules has three exclusive keys, and nothing in it says which is contended. A transaction that finds none of its keys in use leads all of them. A later one
joins the key that has a leader and the most waiters. No participant reports anything, and a plain check-in has no such row, so it pays three short hashes.

## Rejections

Document groups ran each rejected member again alone. On a row that is the common case: once the stock is gone, every member is rejected, and the row would be back at one transaction for each hold.

| Option | Verdict |
|---|---|
| Abort every rejected member | Wrong: the stock may have gone to a member that is itself rejected on another shard. |
| A second attempt in which each member sees only committed data | Exact, but both participants would have to undo writes between members. Not built. |
| Abort a member whose key the attempt had not written (R103) | Chosen. A sold-out row needs one attempt, and the group that takes the last stock needs three. |

The price is that an error can name a later operation than the first that would fail alone, if an earlier one passed on another member's write. The abort itself is justified either way.

The first version treated every rejection under an escrow lock as dependent. Members that added to an absent row then went through two useless groups. That lock does keep a row absent; only a bound needs more.

## A bound on the waiters

Waiting members hold no lock, so the limits of the lock queues no longer saw them, and `LockQueueTest` showed 100 locked rows filling `max_running_transactions`. They now have a budget, past which
they are refused. Running them alone would put a thousand single holds in front of the groups.

## Many coordinator shards

Each shard queues its own group. Two waiting groups of hundreds of members almost always share some other key, and deadlock. After its first deadlock a row's group therefore
takes the row's shard first. A group that does so counts as older than one that does not, so that the shard which has not learned yet is the victim.
The queue still has a group from each shard, which only the salt removes. Routing by a tag in the id was rejected, because existing ids of that form would have lost their outcomes.

## Measured

One row at 40,000/s on 32 idle cores, one run each: p99 19 ms with the salt, also with 36 coordinator shards, and 99 ms without it on the default shards.
Without the lock order, the unsalted case of `RowGroupTest` on 36 shards misses its bound of 1 s.

The first run of `conditional` at 200,000/s committed 130,000/s, with every failure in the generator: its one sending thread needed over 7 µs for each check-in. The salt's 256 hashes are the probable cause; it was not profiled.
That workload now gets four threads. A range of 1,024 slots would quarter the cost, but more than half of such ranges would span two of 36 shards.
