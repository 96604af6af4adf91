# Busy keys stayed in a convoy after an outage

`history-7`, found by the tester who checked recorded histories.

**How it showed.** With 2,000 check-ins and 1,000 reads a second, half of them on 30 vehicles, the backlog of a 5 s partition grew after the healing, with over 1,000 deadlock victims a second.

**Where the lock's time went.** A trace of one busy document on real processes, 2 to 10 s after the healing: writers that *committed* held it 83 to 92% of the time, and victims at most 5%.
On the saturated cores a hold took 24 ms instead of 4 ms. That is 33 to 38 turns a second, as many as check-ins arrived. In the simulator, committing writers had 74% of the first 2 s.

## Causes and fixes

| Cause | Fix |
|---|---|
| A write group started after 100 ms although its predecessor was still queued, so it had one or two members however long the queue was. Any refusal dissolved it. | A group waits for its predecessor for up to 2 s, unless that awaits an election. It stays whole after a deadlock, or a timeout on its only document. |
| An interactive writer that held a row deadlocked with each one-shot in the document's queue, one detection after another. | For 10 s after a deadlock, all one-shots of that document lock their rows first (`DeadlockHistory`). |
| A backlog reached two shards in different orders, and their queues then deadlocked pair by pair. | Queues are ordered by the time at which the coordinator sent the step. |

The second and third causes showed only in variants of the tester's load. The longer wait made collisions of group keys matter, so those now use xxh3.

Seconds until recovery, with the elections and a window of 5 s, on four cores of a busy machine. The series ran one after another.

| Load | Before | With the first fix | With all |
|---|---|---|---|
| The tester's | 28, 16, 28, 26, 22 | 14, 8, 8, 7, 15 | 8, 11, 13, 7, 7 |
| Its victims a second | 1,156 to 1,798 | 578 to 924 | 125 to 226 |
| 3,500 check-ins a second | | 20 | 15 |
| 10% of the check-ins interactive | | None in 45 s | 21, 12 |

On a machine with a load average of 50 to 100 on 32 cores, later runs of the tester's load took over 25, 25 and 14 s, and 23 and 10 s just before the
[fix for rejected edits](rejected-edits-reloaded-a-large-document.md), which that load does not reach. The first missed the script's limit of 25 s, although its backlog had drained by then.

Simulated one-shots that lock two rows exclusively had a backlog of 5,000 at the healing. After 10 s it was 13,378 without the third fix, and 16 with it.

## What failed

| Attempt | Result |
|---|---|
| Ordered locking alone, or whole groups alone (real processes) | 16 to over 25 s. Nine tenths fewer deadlocks did not help while the groups stayed small. |
| Only victims lock rows first, or first the shards that they had awaited (simulated, as are the rest) | Several loads never drained, since each new request still deadlocked once. |
| Victims lock one shard at a time | The longer holds made three loads diverge that had drained. |
| Queues in order of the transaction's age | Some keys stalled until the timeout. Probably a victim returns to the head of the queue and repeats its deadlock. |

The first version of the first fix halted a node if a group timed out after one of its members had been resolved. Another developer fixed that;
`WriteGroupTest.groupThatTimesOutOnItsDocumentContinuesWithoutAResolvedMember` shows it.

**Tests.** `RepeatedDeadlockTest`, `LockOrderTest`, `WriteGroupTest`, and `LockTableTest.earlierStepOvertakesAWaiterWithinTheClockSkewLimit`.

**Cost.** A transaction that locks rows first prepares in two rounds. On simulated busy keys, the median write went from 23 to 32 ms and p99 from 106 to 87 ms.
`Execute` carries one more varint, and joining a lock queue takes logarithmic time.
