# Leads on the archive, S3 and expiry

| Lead | State |
|---|---|
| A diverged archive can be resumed after another location was used. | [Fixed](../bugs/resumed-archive-forgot-its-retention.md) |
| A start on an unmounted path creates a new archive. | [Fixed](../bugs/start-on-an-unmounted-location-replaced-the-archive.md) |
| Disks that are rolled back leave segments of another history. | Covered by [the fix for a copy](../bugs/copy-left-foreign-segments.md), by reading: a reader follows the digests back from the point. The rollback was not run. |
| No base is due and no point expires while the points' times stand still. | [Fixed](../bugs/future-point-hid-the-archives-lag.md) |
| A new leader that cannot read the store reports `starting`. | [Fixed](../bugs/diverged-archive-had-no-lag.md) |
| `earliest_time` is stale after a failed pruning. | Fixed: `ArchiveTest.retentionKeepsThePointsBeforeADamagedBase` |
| A store that returns to an older state stays `current`. | [Fixed](../bugs/store-that-lost-writes-stayed-current.md) |
| An interrupted restore cannot go on once its point has expired. | Fixed, by reading: it starts again with another point. No test shows that. |
| A start in S3 after a divergence writes no keys. | [Fixed](../bugs/refused-archive-start-replaced-the-keys.md) |
| A hung store blocks `cluster recover`. | No bug, by reading: [the recovery](../bugs/recovery-ignored-the-archive.md) waits up to its deadline, and says that it could not read the archive. |
| Many rows that a foreign key keeps delay the expiry of others. | [Open](../bugs/referenced-rows-stored-aborts.md), and shown by a run with 200,000 |
| Retention deletes the point that a restore is reading. | No bug, by reading: that point has left the retention, and the restore fails with the missing object's name. The manual says how to keep it. |
| A delayed write creates a pruned point again. | No bug: the next pruning deletes it (`ArchiveTest.prunedPointThatIsWrittenAgainIsPrunedAgain`). |
| A cut S3 listing ends a restore. | [Fixed](../bugs/s3-listing-was-not-retried.md) |
| The variables for dual-stack and FIPS endpoints fail every request. | [Fixed](../bugs/s3-listing-was-not-retried.md) |
| Retention frees nothing in a versioned bucket. | No bug: keeping deleted objects is what versioning is for. The manual names the lifecycle rule. |
| The status says `gap` after an outage, a split and a restart, without a gap in the logs. | [Fixed](../bugs/split-showed-as-a-gap-of-the-archive.md) |
| A surplus null mark in a CSV row is dropped. | [Fixed](../bugs/surplus-null-mark-was-dropped.md) |
| An enum from a backup or export of 0.6.0 is ordered by its text. | Open (`transfer6-18`), and seen once: that release recorded no labels |
| A backup fails if a schema changes while its snapshot opens. | No bug, by reading: that error is a RETRY, so the client asks for another snapshot until its timeout. Only then does the command fail, before it has copied anything |
| A restored `timestamp(0)` keeps its default unrounded, and the lost rounding is not named. | See [the leads on PostgreSQL](postgresql.md): the loss is now named |
| An exported row that fits an index only with its sort keys fails if the target has that index. | Not examined |
| A null mark is left to a computed default in CSV, but refused in `postgres-text`. | No bug: that format refuses it as `COPY` does, and neither stores a null |
| An import rounds a value for a copy of a narrower `numeric`. | [Fixed](../bugs/import-rounded-exported-values.md) |
| An import gives the source's type to a string column that the operator created. | [Open](../bugs/import-gave-an-attached-text-column-a-type.md), except in an attached table: such a table then compares as one that the import had created. Not run with a unique index. |
| Beside a null mark, a row of only empty strings from `COPY` is skipped without a count. | [Now counted](../bugs/empty-field-beside-a-null-mark-is-no-default.md), but still not imported |
| A resend from before the finalization conflicts once only its collection was created again. | [Fixed](../bugs/reused-name-matched-an-imported-outcome.md) |
| After a restart during an outage of the store, `earliest_time` is null and `latest_time` is earlier until the store returns. | Not examined. The restores of those runs were complete. |
