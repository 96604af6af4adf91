# A database that a copy had written passed for a lagging standby

`transfer6-26`, found by a tester of the transfers.

**Symptom.** A copy of the cluster committed a row to a promoted clone. The original was pointed at that server, replayed its own later flushes, and served the copy's row.

**Cause.** A fence was a plain counter, which both clusters continued from the same number.

**Fix.** Each leadership skips a random count of up to 2^36 batch numbers, and logs that gap with its first batch. So the numbers identify the leadership. A copy's fence is then above the original's, or within a gap, where reads, flushes and replays refuse it. A column with a random id would have needed a migration of the database, and a gate. Release 0.6.0 ignores the record of the gaps, and continues from the highest number.

**Tests.** `DivergedDatabaseTest`.

**On real processes.** The tester's script needs `accept-move` in the copy, which no longer takes the clone by itself. With that 0.6.0 serves the copy's row, and `1dbd3c6e` stops the shard.

**Cost.** Batch numbers in messages are large. A copy passes if its fence is a number that the original has issued: about 1 in 68,000 for a million batches since they parted. A shard can have about 2^27 leaders.
