# The caveats and the loosened tests of 0.6.0

The review behind [the documented limits](documented-limits.md) also listed the tests that had been loosened, and each caveat of the manual that described a loss, a wrong result or a leak.
This is their state in 0.7.0, from reading the tests and the pages. A row or a contradiction with a number is one of that list.

## 5. Loosened or missing tests

| Row | In 0.6.0 | State |
|---|---|---|
| 5.1 | Three tests of data loss were replaced or deleted | Unchanged: no fix is possible (rows 1.8 and 1.16). |
| 5.2 | A test required a resend's conflict | [Restored](bugs/valid-resend-no-longer-bound.md) with its fix |
| 5.3 | Attachments were kept out of a standby's gap | `verify` overlaps them again, since [an attachment awaits the standbys](bugs/attachment-ignored-lagging-standbys.md). The simulator overlaps only detachments. |
| 5.4 | The simulator allows an outcome 12 s more after a database's failure | Unchanged, and within the promised 30 s |
| 5.5, 5.6 | The checkers excused clock faults and omitted results | [They excuse only what the guarantees do](bugs/simulator-excused-clock-faults.md). |
| 5.7 | The final reads may take 120 s with small pages of the feed | Unchanged: that time is the checker's own replay. |
| 5.8 | The restore workload named one absent document | It names three again, since [the livelock is fixed](bugs/absent-documents-made-no-progress.md). |
| 5.9 | The overload test skipped the stall | It counts from the moment at which the capacity falls. |
| 5.10 | The deadlock test followed its threshold | It runs with 100 and with 200 keys. |
| 5.11 | `ScriptedReplica` forced every proposal | `ReplicatedStoreModelTest` also runs with deferred writes and file snapshots. |
| 5.12 | A format without a `bytes` sample is not compared across releases | Backups and archive points now have samples. The rest is checked by the fixtures and by `bin/test-upgrade`. |
| 5.13 | Half of the known issues had no test | [Each has one, or a reason](open-issues.md). |
| 5.14 | `MongoClusterTest` halted once | [Three ways to lose a port are closed](bugs/test-server-lost-its-port-reservation.md). The failure has not recurred, so its cause is inferred. |
| 5.15 | A lease test retried for 5 s | It waits by the lease's bound. |
| 5.16 | Tests skipped silently | `.ci/run` fails without a database, SeaweedFS or, as root, PgBouncer. With `CI=true` it also fails without the previous release's commit. |
| 5.17 | `operator-10` failed | It passes, as row 5.2. |
| 5.18 | Features without a test | Tracing in `verify`, and `bench maintenance` on separate machines, remain untested. |

## Caveats

The review also listed 15 promises of 0.3.0 about losses, wrong answers or security that 0.6.0 stated more narrowly. Each is one of these caveats, or one of the rows 1.1, 1.3, 1.10, 1.12, 1.14, 1.16 and 1.17,
except that `/ready` needs no token. It tells as little as `/health`. The 29 narrower promises about refusals, speed and features were not reviewed one by one.

| Number | Caveat of 0.6.0 | State |
|--:|---|---|
| 1 | A trigger's write is discarded | Fixed, as row 1.2 |
| 2 | Fast clocks delete rows early | Row 1.5 |
| 3 | A recovery can lose a transaction | Row 1.9 |
| 4 | An outside change overwrites commits | Row 1.10 |
| 5 | A copy takes the database | Row 1.4 |
| 6 | A new local cluster drops a table that a trial had attached | Fixed for [tables](bugs/trial-removal-dropped-attached-tables.md) and [collections](bugs/trial-cleanup-dropped-an-attached-collection.md) |
| 7 | An export is published without a constraint | Fixed, as row 4.1 |
| 8 | A restore loses checks, triggers and sequences | [The commands name them first](bugs/restore-and-import-omitted-checks-silently.md). They are PostgreSQL's objects, which no backup of Twofold holds. |
| 9 | Without `pg_walfile_name()` nothing keeps shards from a former primary | See the known issues. |
| 10 | Old images of most replicas serve | Rows 1.1 and 1.8 |
| 11 | One replica serves an older directory | Row 1.7 |
| 12 | A restore loses later commits | Row 1.18 |
| 13 | A charge outlives its expired trip | No bug: each store has its own policy, and the application chooses them. |
| 14 | Directories, backups and clients of early releases | Rows 1.16, 1.17 and 1.12 |
| 15 | A copy from before a higher replica count has the former tolerance | As row 1.8: that copy knows only the former members. |
| 16 | Values are rounded, some types compare as text, and notifications are discarded | Rounding to a declared type is no bug. [The comparisons are fixed](bugs/equal-values-differed-as-text.md). A trigger runs before the decision, so its notification could announce a write that aborts. |
| 17 | A client without the history id commits twice after a restore | [Fixed](bugs/old-client-charged-twice-across-a-restore.md) for one that names its cluster. A request with neither header equals one of a new client. |
| 18 | Other interactive work under a used id gets COMMITTED | Impossible without the optional fingerprint: `begin` carries no operations. |
| 19 | Merging an export's files omits its outcomes | No bug: a file holds records, not transactions. The import of the whole export has them. |
| 20 | Accepted rows violate an enforced constraint; a detachment leaves one unenforced | The first is fixed, as contradiction 5. The second follows a write by another program, or an operator's `drop-index`, and the data must be kept. |
| 21 | A scoped feed reader stops early | Fixed, as contradiction 11 |
| 22 | The feed lacks attached and imported data | No bug: an `attach` entry tells the reader to copy the store. |
| 23 | Arrays and objects are outside document indexes, and long values have no order | No bug: these are the documented types and sizes of an index. |
| 24 | A decimal of 35 digits is zero, and ids and wrapper-shaped objects change type | The first is BSON's definition. The others are rows 1.14 and 1.17. |
| 25 | Object ids and dates become strings outside MongoDB | No bug: the built-in store holds JSON, which has no such types. |
| 26 | A sequence repeats after a promotion | Fixed, as row 1.15 |
| 27 | A direct reader of a database sees half a transaction | Impossible: it takes none of Twofold's locks, and the two databases have no common snapshot. |
| 28 | Separate pages, and a file's import, are not one state | No bug: they are separate transactions. A snapshot gives one state. |
| 29 | Another salt applies an event again; a built collision is a duplicate | Another salt is another id. The collision is fixed, as row 2.2. |
| 30 | A token decides other applications' ids | Fixed, as row 2.1 |
| 31 | A scope leaks names and rows | Row 2.4 |
| 32 | Forgotten results stay in a split's copy and in backups | Fixed for splits, as contradiction 15. The cluster cannot reach a backup. |
| 33 | Leaked certificates stay good | Row 2.3 and contradiction 16 |
| 34, 35 | No authentication on loopback, no encryption at rest, unsynced audit lines | Rows 2.5 and 2.6 |
| 36 | A collector receives transaction ids | No bug: tracing is off until the operator names a collector. |
