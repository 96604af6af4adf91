# A trial of the cold tier, the export and the upgrade to 0.8.0

Everything ran from the release archive, on clusters of three processes with one replica, and on nine cores that were heavily shared.

## History

500 trips got 2,000 charges, each in both stores. The trips were tiered, all nodes were killed and started, and one cold trip was corrected. After 40 further charges the cluster was destroyed.
Three concurrent partitions exported the instant before those 40. DuckDB gave the expected 1,096,890 for billing and for trips, with directories and with SeaweedFS.

| Case | Result |
|---|---|
| Absent bucket, wrong prefix, HTTP URL, wrong secret, output without the right to write, output that is a file | Exit 1, with the cause |
| A time before the archive or in the future; other options or another archive than the first partition's | Exit 1, with both values or the conflict |
| A flipped bit, or a missing segment | Exit 1, with the segment's name. The export resumed once the segments were back. |
| SIGKILL while a file is written | It resumed, with all 500 trips |
| `--since` | Only the corrected trip |
| NUL and emoji in keys, extreme integers, decimals and dates, nulls, `1e400`, an empty collection | Exact in DuckDB |
| Nanoseconds | Refused, and exact with `--timestamps string` |
| Restores of a backup and of the archive with cold documents; `--after none` | Equal totals |

A past `--time` after the last point of an archive that has ended exports that point and exits with 0, however long the interval. Only the printed time shows it.

## PostgreSQL and imports

A cluster of 0.7.0 with twelve indexes on an attached table was upgraded and finalized. The `jsonb` index then had the order of the values.

Eight clients wrote 1,923 rows that took a default, while PostgreSQL changed it three times. None had a default that was replaced before its request (R330). The slowest write took 0.9 s.
The check's cost, in alternating runs of 3 s with eight clients:

| Column | Writes a second | p50 in ms |
|---|---|---|
| Given | 422, 495, 534, 662 | 16.6, 14.6, 13.3, 11.0 |
| Omitted | 358, 421, 520, 576 | 21.0, 17.1, 13.5, 12.9 |

True resends from an export of 0.7.0 were duplicates, also after an added column. Four of five CSV imports that 0.7.0 had finished were recognized when repeated. Two uses that 0.7.0 documented now fail, and have upgrade steps:

- A lookup whose key precedes an `inet[]`, `timetz` or `ltree` is INVALID from the restart on, even if it ignores the order. Enums, their arrays and domains still work.
- A CSV import with an empty field for a default cannot resume, even if no default has changed.

## Bugs

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After the finalization, a lookup by the `xml[]` that a read had just returned found no row. An index that was added before the finalization did the same. | The text that is read depends on the column's indexes, but their change did not invalidate the row cache. The test had restarted the nodes, and read nothing before it finalized. | Such a change alters the table, which also ends its open transactions | `IndexSortTypeTest.cachedXmlArrayMatchesItsIndexAfterTheAdditionAndTheFinalization` |
| A repeated `cold start --dir` with a wrong secret exited with 0, and cold reads then got RETRY. | The archive and the cold tier share one file of keys. A start replaced it, and checked at most its own location. | New keys must first list each location in use | `ArchiveCommandsTest.keysThatCannotListALocationInUseDoNotReplaceTheWorkingOnes` |
| A killed export left its restored shards, and an absent `--work-directory` failed. | Only a `finally` deleted them. A shutdown hook would miss SIGKILL. | Each run locks its directory, and deletes the unlocked ones | `ArchiveExportTest.onlyTheTemporaryFilesOfAKilledExportAreDeleted`, `absentWorkDirectoryIsCreated` |
| `cold status --json` had `coldDocuments` under `collections`. | The command printed a record with Java's names. | The fields are named | `ColdCommandsTest.documentsMoveToADirectoryAndBack` |
| Each Parquet file with a short decimal logged a warning. | It was an INT64. | Up to nine digits are an INT32 | `ArchiveExportTest.decimalOfNineDigitsIsAnInt32` |

## Changed tests

`LocalStoreConcurrencyTest` had become weaker: every takeover began with 2,000 reads, and half of the rounds had appends in only one keyspace. It now has twice the rounds, and about half of them are as before.

The changes of `RocksFullDiskTest`, `TokenIsolationTest`, `ForeignChangesTest`, `ReattachedConstraintTest`, `AttachedImportTest` and the CSV tests were read. Each follows an intended change of behaviour, and asserts as much as before.
