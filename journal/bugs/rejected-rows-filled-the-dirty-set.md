# Rejected rows filled the dirty set and the heap

`clients8-8` and `clients8-9`, found by a tester of the clients.

**Symptom.** A promoted standby rejected 12 MB of replayed rows, and their shard refused every write, also their deletion. With 280 MB, the node ran out of memory at each start.

**Cause.** The replay made every rejected row dirty, without a limit, and such rows counted as a backlog that a flush would free.

**Fix.** Rejected rows do not count toward the 8 MiB at which a shard is congested. The replay holds them back only while an eighth of the node's memory for unflushed rows stays free, and otherwise waits for the owner's change.

**Tests.** `RejectedFlushTest`: `megabytesOfRejectedRowsRefuseNeitherOtherWritesNorTheirDeletion`, `replayWaitsOnceRejectedRowsFillTheirMemory`.

**Limit.** Each page of the replay that has a rejected row still reads all later pages.
