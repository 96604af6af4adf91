# Leads on imports, restores, copies and trials

| Lead | State |
|---|---|
| A stall of PostgreSQL's writes lets a copy take the lease. | [Fixed](../bugs/write-stall-let-a-copy-take-the-lease.md) for both databases, which share that code. It was not run on PostgreSQL. |
| Two holders of one lease each win some fences. | [Fixed](../bugs/two-copies-both-held-the-lease.md): only one keeps the lease. |
| An import that is interrupted after its publication lacks indexes. | [Fixed](../bugs/import-published-before-its-constraints.md) |
| A child row overtakes its parent in a file's import. | [Fixed](../bugs/imported-row-overtook-its-parent.md) |
| With `--replace`, a batch overtakes the one that frees its unique value. | [Fixed](../bugs/imported-batch-overtook-the-release-of-a-unique-value.md) |
| A duplicate in a unique index gets the advice `--replace`. | [Fixed](../bugs/replace-was-advised-for-a-unique-index.md) |
| The import of a collection's file renews each document's expiry. | No bug: its batches are ordinary writes, and the manual now says so. |
| A `mongoexport` of a managed collection keeps `_twofold`. | [Fixed](../bugs/mongoexport-kept-the-metadata-field.md) |
| A restore into MongoDB exceeds the depth limit. | [Fixed](../bugs/restore-into-mongodb-exceeded-the-depth-limit.md) |
| A restore into MongoDB breaks a unique index. | [Fixed](../bugs/restore-into-mongodb-broke-a-unique-index.md) |
| `restore --dir` is refused the database of a finished trial. | [Fixed](../bugs/restore-was-refused-a-finished-trials-database.md) |
| A killed `verify` leaves its detached table, which fails the next one. | No bug, by reading: a detached table belongs to the database's owner, so no cleanup may drop it. The error names the table. |
| One former definition over 1 MiB discards the others. | [Fixed](../bugs/large-former-definition-discarded-the-others.md) |
| A tab-separated file without a header has its backslashes read as escapes. | No bug: that is the output of PostgreSQL's `COPY`, and the documented default for its suffix. |
| An export of cluster version 7 is refused by a table that 0.6.0 attached. | Covered by [the fix of the other direction](../bugs/text-held-default-refused-an-export.md), by reading |
