# A table without its guard made the shard refuse other tables

`recheck-schemas-9`, found by a tester who rechecked the fixes of schema changes.

**How it showed.** While one table repeatedly lost its guard, about 20% of the reads of another got RETRY.

**Cause.** A batch with a key of the changed table failed, which counted as an outage of the shard. A cached inspection prolonged that, and the finding then refused every unprepared attempt.

**Fix.** That failure discards the cached inspection, and the batch is repeated after a new one. A table's problem refuses only the attempts that have used the table.

**Test.** `ChangedTableIsolationTest`.

**Cost.** Each attempt on an external row shard keeps a set of table ids.
