# Online splits

**Problem.** More shards needed a backup and a restore, which is an outage of days at the target size. A split must pause its shard for at most 250 ms, whatever its size.

## How the child gets its state

| Option | Why not |
|---|---|
| Start the child from a copy after the seal, like a restored shard | A new group's first probe awaits every voter (R21). A node that failed during the pause would keep half of the keys unavailable until it returned. |
| Elect a leader of the empty child, and log an entry that installs the copy | A replica without the copy would hold a log that it cannot apply. It would need a new way to ask for a snapshot, and a handover if it won an election. |
| **Create the child early, let no replica campaign with an empty log, and install the copy like a snapshot** | Chosen. No Raft message changes, and a replica without the copy gets a snapshot in the ordinary way. It costs one election during the pause. |

The first two were rejected by reasoning, and never built.

The copy keeps the parent's checkpoint position, so the child's log continues the parent's. That was meant only to save a rewrite of the header. It also lets the archive restore a child without a base, and puts the child's lock tokens above the parent's.

**The metadata decides, not the seal.** If the seal were the commit point, a parent whose copies were lost would have to seal again until a majority had one, and keep the earlier copies. With one compare-and-set that commits or abandons, a replica has at most one copy, and the repair of a dead node can always abandon a split.

**Only the mirror is written at the seal.** A checkpoint of the parent at that index would have to wait for a running one, which can take a second. The mirror takes the same frozen memtables on a thread of its own.

## What failed

- **Closing only the leader's store at the seal.** Raft still completed the reads that were pending, and a coordinator answered a call twice: 5 of 200 seeds. `proposeLast` now ends the service inside Raft, as a handover does.
- **A drain that only waits.** The guess was that prepared attempts end within a few round trips. An attempt that is prepared here may wait for a lock on another shard until its timeout, and under contention there always is one: in one of 800 seeds, 21 drains timed out and the shard never split. The drain now preempts such attempts. Timeouts fell from 101 for 703 seals to 31 for 990, under faults.

## PostgreSQL and MongoDB

The design had the parent's last flush write the child's fence. A replay from the archive or a promoted standby would then have needed to repeat that write. Instead the child's first leader derives its fence from the parent's, so a replay crosses a split without a special case.

## The pause on real processes

Nine nodes on 4 shared cores, so these are no benchmarks. One client sent transactions in sequence to nearly empty shards. Its longest wait in each of four rounds of splits:

| Stores | Longest wait |
|---|---|
| Built-in | 185, 685, 220 and 179 ms |
| PostgreSQL and MongoDB | 748, 825, 616 and 612 ms |

**The target of 250 ms is not met.** With the databases, each child had its state 86 to 181 ms after the drain began. Large shards were not measured.

The rest was suspected to be the 500 ms of `ResendTimer`. It is the first leadership of a role on a node. With 0.7.0, three nodes on four shared cores and both databases, one run of eight splits each gave:

| Shards of each store before the splits | Longest wait for a split |
|---|---|
| One. The first four children were led by a node that had led no such shard | 220, 724, 345 and 918 ms; then 98 to 184 ms |
| Three, so that every node led one | 118 to 241 ms |
