# The archive

A logical backup copied about 30 MB of stored data a second and failed if a node restarted, so a cluster of terabytes had none. The feed cannot serve: it has no
fingerprints, results or aborts. The Raft log has everything, as blind writes. [The design](../docs/internals/archive.md) has the rules.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who decides what to upload? | Each shard's leader, which needs its own recovery from the store; or one driver that asks replicas for ranges | The driver. Segments end at points, any replica can serve a range, and a new driver reads one point. |
| Where do a segment's entries come from? | A second copy on the heap, or the log's files | The files. Heap that outlives a young collection lengthens every pause, and a slow store needs the files anyway. |
| Names of parts | A content hash; or the base's number and the local file's name, size, inode and time | The latter. A hash would read the whole shard for each base, and retention could delete a name that an upload is writing again. |
| Names of points | The time; or a number that is created only if absent | The number. It fences a deposed driver and shows a missing point. A time takes about 20 reads to find. |
| Large files | S3's multipart uploads, or parts as objects | Objects: one code path for both stores, and an interrupted base resumes. |
| Several histories at one location | Choose by time, or refuse | Refuse. A trial restore would otherwise publish later points than the original. |

A checkpoint's range deletions reach RocksDB before its other records, so an export can lack a range that its own index still has. No lock prevents that after a crash.
A base therefore serves only cuts that begin after it is complete, whose replay repeats the deletion.

## Measurements

Three nodes with one replica and the generator shared four cores, with 25 to 48 core-seconds of steal in a run. Each figure is one run.

| Run | Result |
|---|---|
| 30,000 check-ins/s without and with the archive | 87.9 and 87.7 µs of CPU a commit, which is within the noise. The archive's threads and the log's readers took 1.9% of the nodes' time. |
| The hold, at that rate and saturated | Means of 9 and 61 ms. It then still awaited the coordinators' replicated write. The position's entry is complete before the response leaves, so that wait was removed. |
| SeaweedFS paused for 30 s at 10,000/s | p99 23 ms and no gap; `current` within 6 s afterwards |
| A restore killed after 4.5 s | The repetition read 638 of 814 MB. |

Three alternating pairs on that cluster, warm, at 25,000 check-ins/s for 20 s. Each run with the archive followed a new `archive start`. The holds averaged 6 ms.

| | Without | With |
|---|---|---|
| CPU of a commit, µs | 105.5, 103.4, 108.0 | 107.7, 108.0, 108.8 |
| p99, ms | 41, 33, 29 | 81, 57, 67 |

The cause of the higher p99 was not isolated. The archive's directory was on the disk of the nodes' logs.

## What was wrong

- A shard that contradicted its chain only started a new one. So a node on an old disk replaced the latest point with one that lacked 40 commits, without a warning, and
  retention would have deleted their only copy. Divergence now ends the archive, and no shard uploads before all have been compared.
- A single node that is rolled back repeats its terms, so term and index do not identify an entry. A chain now has a checksum of its last entry for replicas, and a digest of all entries for restores.
- A replica keeps its whole log until it hears what is archived. The metadata shard never hears that, so its nodes' logs grew to `archive_backlog_limit`. No test looked at the size
  of a log while the store was healthy; a gauge in an unrelated trace showed it.
- A store that hangs ends no round, and so logged nothing.
- A conditional write to SeaweedFS seemed to take 13 s. It was the master's warm-up, which delays the second write of a new server.

## Tests

Ten mutations, at least one of each rule, fail `ArchiveTest`. Those of B2 and B3 passed at first: the archived cluster was still in its first terms, and three nodes did not repeat theirs.

The workload of the restore checks was changed once. Its transfers first named three absent documents, and 3 of 900 seeds then made no progress, with or without the archive.
Those that were traced had drawn `absent_version_count=1`, at which an abort that removes two intents raises the version of every absent key and so fails its own retry. The limit is 48,000 in production.
That was [a bug](bugs/absent-documents-made-no-progress.md), and the first workload is back.
