# A hung volume was not a failure

**Symptom.** With `checkpoints/` frozen, a node kept its leaderships, and 19 to 29% of the transactions got `OVERLOADED` beside two healthy replicas. With the whole data directory frozen it handed over, but stayed `active` with all its replicas. `/health` and `/ready` answered 200.

**Cause.** Only the log's syncs were judged, and only for leadership. Heartbeats touch no disk. The free space of `checkpoints/` was not read at all, and a small volume for the log had to hold the workspace of a compaction.

**Options.**

| Option | Verdict |
|---|---|
| Time the pending checkpoint | A rate limit or a large memtable looks the same, and an idle volume is not judged. |
| Halt after a minute | A process with a thread in a frozen file system does not exit. A hang of shared storage would end every node. |
| Stop sending heartbeats | `status` could not name the cause, and shards would lose their leaders if all checkpoint volumes hung. |
| **Probe each volume, and report a node warning** | Chosen. The warning needs no new message, so it works before a finalization. |

**Fix.** `NodeWatchdog` overwrites and syncs one byte of an unlinked file on each volume every second. It counts heartbeat intervals, so a paused process reports no stall. The rebalancer treats the warning as silence.

**Test.** `StalledDiskTest`.
