# The simulator and the history checker

[Testing](../docs/internals/testing.md) describes both as they are. This entry says why, what they found, and what they miss.

## Choosing a checker

The checker has to judge a few hundred transactions in milliseconds, for the simulator, and a long run of real processes too.

| Option | For | Against |
|---|---|---|
| Search for a serial order against a reference database | Exact, and handles every operation alike | Exponential in the number of open transactions, and faults keep dozens open. It can only say that no order exists |
| Dependency graph with real-time edges | Nearly linear, and a cycle explains itself | Needs the order of writes, which only appends reveal |

The search was rejected on paper, not built. The graph needed three additions:

- **Rows.** Appending to a companion list with each row write would give the order, but the list's lock would then serialize the
  writers and hide a broken row lock. Each writer instead reads the value that it replaces.
- **Absence** is not a unique value once a key is deleted and inserted again. A reader of an absent key is before or after each
  lifetime of the key, and gets an edge only where real time decides which. That still catches write skew and phantoms.
- **Escrow adds** commute, and a sum does not say which adds it includes. Each add also sets its own bit in a second column.

## The first simulator was blind to stale leaders

The first version had crashes, pauses, partitions, message faults and disk faults. It found no wrong answer in 8,000 runs, which
could mean a correct system or a weak test. So 35 rule clauses were broken on purpose, one at a time, in a copy of the tree.
Ten survived 1,500 seeds, and all ten concerned stale leaders or silently lost locks. Even a row shard that confirmed reads without
ReadIndex passed. The causes, and the changes that followed:

| Cause | Change |
|---|---|
| A partitioned leader steps down at about the time that its successor is elected | `STALE_LEADER` replays old Raft replies to keep it in office, and old heartbeats to keep nodes routing to it |
| A fault of a whole node stops the other shards too, so nothing commits meanwhile | `DEPOSE_LEADER` cuts off one Raft group only |
| Every client soon waited for the failed shard | A client moves on after 100 ms, with up to four open transactions each |
| A resend overtook every delayed message within 150 ms | The delay is a function of the payload, so resends are just as late |
| A prepare at a stale leader never ends, and its locks blocked the stale reads | Half of the time, prepares to a stale leader are lost |

The first four went in together and caught six of the ten. The last, with more outcome queries just after a commit, caught two more.
The changes were not measured one by one.

The table gives the seed that failed first when seeds run from 1 upward, which is roughly how many it takes. A dash is no failure in
1,500 seeds before, or in 3,000 after. [The test suite](rule-mutations.md) has a scripted test for each rule.

| Rule | Defect | Before | After | Reported as |
|---|---|---|---|---|
| R1 | Reply before the decision is durable | 53 | 6 | `OUTCOME` |
| R2 | A wound aborts a proposed commit | 1 | 2 | `LOST_WRITE` |
| R3 | A stale leader presumes abort for a later term | – | 43 | `LOST_WRITE` |
| R4 | Inherited commits are not resent | 1 | 1 | `CYCLE` |
| R4 | A stale row leader acknowledges a commit that it never saw | – | 14 | `FALSE_REJECTION` |
| R4 | A row commit is acknowledged before it is durable | 119 | 5 | `CYCLE` |
| R5 | Participants never inquire | 1 | 1 | No final outcome |
| R6 | A row commit ignores its token | 3 | 16 | `DIRTY_READ` |
| R6 | A document commit ignores its token | 3 | 130 | `LIST_ORDER` |
| R7 | A deletion does not raise the absent version | 685 | 58 | `LIST_ORDER` |
| R7 | A new leader keeps the epoch | 1,210 | 872 | `LOST_WRITE` |
| R8 | A confirmation rests on a stale get | – | 101 | `CYCLE` |
| R8 | A CAS conflict acknowledges a commit | – | 277 | `LOST_WRITE` |
| R9 | An insert skips its precondition | 1 | 9 | `CYCLE` |
| R10 | Escrow grants when it must wait | 3 | 5 | `BOUND` |
| R10 | Escrow rejects when it must wait | 10 | 9 | `FALSE_REJECTION` |
| R10 | Writers take no partition lock | 14 | 15 | `CYCLE` |
| R11 | Lock tokens are not compared | – | 1,554 | `CYCLE` |
| R11 | A new leader restores no shared locks | – | – | |
| R12 | A row shard confirms without ReadIndex | – | 101 | `CYCLE` |
| R12 | Interactive steps are not confirmed | – | 315 | `CYCLE` |
| R13 | Reads are not confirmed after the votes | – | 14 | `CYCLE` |
| R14 | A repeated step runs again | 5 | 5 | `DIRTY_READ` |
| R14 | Leases never expire | 3 | 4 | A leftover lock |
| R15 | UNDECIDED without ReadIndex | – | 170 | `OUTCOME` |
| R15 | Fingerprints are not compared | 3 | 5 | `OUTCOME` |
| R16 | An outcome is repeated before it is durable | 351 | 16 | `REPLY` |
| R16 | A resolve replies before its abort is logged | 119 | 6 | `OUTCOME` |
| R17 | Expired ids run again | 3 | 9 | `OUTCOME` |
| R17 | The watermark follows the wall clock | 58 | 251 | `OUTCOME` |
| R18 | A restarted replica trusts its disk | 89 | 14 | No catch-up |
| R18 | Votes ignore the floor | 18 | 17 | `LOST_WRITE` |
| R18 | A leader commits what it has not synced | 151 | 24 | `LOST_WRITE` |
| R19 | The log skips fsync | 1 | 3 | A halt |
| R19 | Frames have no checksum | 1 | 3 | A halt |

## Defects found in the product

No client got a wrong answer in any of these runs, but the rival metadata shard could have led to one.

| Symptom | Rate | Cause | Fix |
|---|---|---|---|
| A node refused all writes forever | 24 in 4,000 seeds | A log segment grows while no spare is ready. Above three times the retention size it congested the log, which then stopped growing, so the reclaim threshold never passed the segment's end | An overdue log reclaims through that segment, and ends it if it is active |
| A full disk halted a node | 4 in 4,000 | The last step of installing a snapshot had no failure path | The transfer is abandoned and repeated |
| A shard stalled forever after a move | 8 in 60,000 | After a power loss the new voter did not know that the new configuration was committed, and probed a voter that had deleted its replica | The committed configuration is in the hard state before a move counts as done |
| A shard stalled forever after a move, an old disk and a power loss | 1 in 30,000 | The new voter's old disk held old metadata, so it started as a learner of the old voters and probed the removed one. The other recovering voters then followed its probes | A joining replica takes its voters from the newest placement |
| The same stall, when the leader that had committed the move lost its disk | 1 in 30,000 | No surviving log showed the final configuration as committed, so the survivors probed the removed voter | The metadata is a second proof: `KnownPlacement` excuses the voters that a completed move removed |
| Two leaders of the metadata shard, with one replica | 1 in 33,000 seeds limited to membership, disk and Raft faults | A node deleted its metadata replica after a move, while a full disk kept it from storing the metadata that said so. After a restart it founded the shard anew | That replica is deleted only once the metadata is durable |
| 40 MB of log for 688 transactions | Seen in a profile; no seed failed | Copying unreleased entries forward moved the threshold that requests copies | One round of copies for each poll |

For the second and third stall, a node without a replica could have answered probes as an empty one. That was rejected: it fails once the node
is switched off, and an answer from stale metadata could end a recovery early.

The first attempt at limiting the copies made copies only on a poll. A crash test of the log then reclaimed nothing in one of its short
runs, so the first round stays immediate.

One seed in 3,000 never caught up with `catch_up_rate=256KiB`, and the simulator's lowest rate was at first raised to hide that.
[raft.md](raft.md#catch-up-that-ends) has the fix, and the rate is back. [placement.md](placement.md#a-rival-of-the-metadata-shard) has two
more rival shards.

## Small limits

A phantom in document scans needed 256 scanned ranges, and no seed ever had that many. Limits that are no settings were constants, so the branches past them ran only in unit tests.

| Option | Verdict |
|---|---|
| Make each a setting | Rejected: about fifty keys that no operator should touch, and a second list in the scenario. |
| A static override | Rejected: seeds run in parallel in one process. |
| An `InternalLimit`, read through the event loop | Chosen. Most users already have a loop, and a new limit is drawn by its name without being listed. |

With both defects of that phantom put back, 4 of seeds 1 to 1,000 failed, and 1 after later changes had shifted the draws. With either alone none does, since the range lock and the confirmation cover for each other
unless the participant is stale; scripted tests hold those cases. A workload that often writes a key of the range just scanned did not help (3 of 1,000), and was dropped.

Two first attempts broke preconditions instead of finding defects. A permanently small `buffer_budget` could not hold the final reads, so it became a fault that fills the budget for a while.
And a small `snapshot_memory` refused snapshots for the whole lease of an abandoned backup, so that lease is always short in the simulator.

A run of 4,000 new seeds then found two halts that need no small limit. The first timed id of a shard starts the expiry clock, which expired another member of its write group between
the check and the write; the clock now starts at the end of the iteration. And a new leader on external rows found no number in a dropped column that a prepared attempt had added to.

Not drawn: the public limits in `Limits`, the sizes inside the JSON, memtable and cache code, which has no loop, the limits of the gRPC and HTTP servers, and those of external rows.

## Defects found in the tests

- An old disk image brought back a flipped bit, and the supervisor did not expect the node to report it.
- An injected fsync failure fired after the repair, while the test waited for that node's reply.
- The final read of 50 keys kept a 200 ms timeout. A document participant 10 ms from its store reads documents one after another, so the read could never succeed.
- A transaction read one long list nine times. Its resend rightly omitted results over 64 KiB, and the workload called that a violation. Results now stay below the limit, so the check is as strict as before.

A second reading found each of these checks as strict as before. A halt for corruption is still accepted only on a disk with an injected
flip. Faults end at the repair, as the guarantees assume. The final read's timeout bounds only one attempt. The last correction narrows the
workload instead: with 600 bytes of padding a list now has 13 elements, not 40, and no seed reaches omitted results. `OutcomeTest` covers those.

## What the simulator misses

A replayed first snapshot chunk once let a receiver skip the middle of a transfer, which loses data. Raft's own randomized test found
that, not the simulator, whose snapshots all fitted one chunk. Chunks now shrink with `memtable_memory`, but with the fix removed 3,000 seeds
still pass: a simulated transfer is too short to be interrupted and replayed. `RandomFaultTest` in the Raft module remains the check.

Other sizes are constants too. As a one-off, 22 of them (frame, message, page and buffer sizes, and the number of absent-version
buckets) were cut to a few entries or a few hundred bytes in a copy of the tree. 10,000 seeds passed.

## Runs

A seed costs about 0.1 core-seconds, and averages 7.6 simulated seconds, 17,000 messages and 240 transactions, half of which commit.
Each row used new seeds, on the code as it was then.

| Code | Seeds | Failed | Cause |
|---|--:|--:|---|
| Membership faults added | 60,000 | 8 | The first stall after a move |
| Multi-chunk snapshots added | 30,000 | 2 | The workload's omitted results |
| The same, with that fixed | 60,000 | 2 | The second and third stall |
| Both stalls fixed; only membership, disk and Raft faults | 33,000 | 1 | The rival metadata shard |
| Both stalls fixed | 15,000 | 0 | |
| Rival fixed | 100,000 | 0 | |
| After further changes elsewhere | 80,000 | 1 | That fix never repeated a failed write of the metadata, so a moved replica stayed and its shard never settled |
| Write repeated | 60,000 | 0 | |

Limiting the faults to one area found in 33,000 seeds what the full mix had not in 150,000. All five membership defects were rarer than
1 in 7,000 seeds, so that area is the likeliest to hold another.

## The final reads' timeout counted the feed's replay

Seed 9911397 at `e04f81d9` timed out "until every key can be locked and read". The first guess was a leaked lock, but the trace showed all keys read after 7 s.
The other 23 s went to 600 feed pages, each answered in about 35 ms: that seed draws hops of up to 10 ms, and pages of 256 bytes, which hold one transaction.
`verify` already leaves out the seconds in which the replay advances, and the simulator now uses the same countdown. The 30 s are unchanged, and the whole replay is bounded by 120 s. Seeds with full pages keep 30 s for both together.

## Three failures in 8,000 seeds at `479c4ee2`

The 4,000 seeds at `de0cb66e` and the 4,000 at `6fe5bc08` had all passed. [All were fixed later](liveness.md).

- 340002105 and 340007171 grow one replica to three under load, with messages of 256 bytes and hops of up to 10 ms. The new replicas do not reach the leader in 30 s.
  From the code, an entry above the message size waits for its acknowledgement, so they get one for each round trip while the only voter waits for nobody. No experiment has confirmed that.
- In 340007082 an fsync failure that was armed before the repair fires 2.4 s after it. The reboot then waits 3 s for the database's lease, which passes the 5 s bound.

At `d1ccde97`, 7,999 of 8,000 passed. In 350007377 a coordinator's split stayed pending after 17 drain timeouts, under long lock queues. That was fixed with them.

## The seeds of 0.6.0

| Commit | Seeds | Failures |
|---|--:|---|
| `9dceceb3` | 3,000 | Four: a node that had just started refused a unique index, because it did not know the cluster version yet. One: a node halted on a peer's report of a shard that its catalog lacked. One: no final outcome in time. |
| `d50fe3f9` | 5,000 | Three: the archive never closed a gap. One: a wrong answer. |
| `d03e4b6f` | 5,000 | None |
| `2bb36231` | 20,000 | One: in 430018106 expired records remained for 30 s, because a clock jump had put [the watermark of ids](bugs/two-clock-errors-expired-every-id.md) into the future. |

The others are fixed. The archive's were mine: with uploads spread over a second, the replicas learned of a new chain only after their small logs had discarded its start. Uploads are now spread only while every shard has a base.

The wrong answer, in seed 410002440, was a lookup that missed a committed document. Its index had been built while MongoDB was an old copy. The listing of keys had served only sweeps, for which
a missing key is harmless, and so checked no fence. It now reads the snapshot of a fresh fence. No release had the bug. 600 seeds and three runs of `verify` had passed with it.
