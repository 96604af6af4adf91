# An export's import overwrote concurrent commits, and its checks had gaps

`tools2-1`, `tools2-2`, `tools2-3`, `tools2-9` and the remainder of `recheck-tools-1`, found by testers of the operator's commands.

**Symptoms.**

- A client committed while an import ran. With `--replace` the import overwrote half of the commit. Without it the import stopped, and the rerun with `--replace` overwrote every commit since the start.
- A later export was imported without its deletes if their ids had expired, or if it shared no key with an earlier import of the data alone.
- An earlier export with `--replace` undid later commits, wholly or in half, and their ids stayed COMMITTED.
- Once an import had passed its checks, a marker made every rerun skip them, whatever had been imported since (found by reading).
- A stopped import could not resume after `table set-bounds`, `drop-column` or `rename-column`.

**Cause.** The cluster did not know that an import was in progress. The command guessed the history of a table from the statuses of ids and from aborted marker ids, and nothing kept its guess true.

**Fix.** The catalog has a `StoreImport` for each table and collection. An import locks its stores by name before it checks or creates them, and unlocks them after its last outcome.
`ImportFence` refuses all other writers, and the batches of a run that has lost the lock; `CatalogFence` ends older bindings. Under the lock one rule replaces the guesses: a key that the export has needs
`--replace`, and one that it lacks needs `--keep-extra-keys`. Only the run that the catalog names skips the check. The record has the backup's time, by which an earlier export is refused.
The comparison of schemas ignores bounds, since each value is checked against the cluster's. A locked table refuses to drop or rename a column, because the remaining rows name theirs.

Skipping the finished batches in a rerun with `--replace` was rejected: it still overwrites a commit on a key that has not arrived.

**Tests.** `ImportLockTest`. Two tests of `ImportedOutcomeTest` stopped an import with an existing key, which is now refused before any change. They repeat a line instead.

**Cost.** A stopped import keeps its stores closed to writers until it is finished, taken over or dropped. Merging an export into a table with other keys needs `--keep-extra-keys`, and reads the table's keys.
Transaction ids that start with `twofold-import/` are reserved. Commands of 0.3.0 or earlier take no lock.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
