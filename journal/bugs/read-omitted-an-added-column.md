# A read omitted an added column, and a put of that row erased it

`core2-5` and `core2-4`, found by a tester of the core.

**How it showed.** A step waited for a row's lock while a column was added. The holder committed `{balance: 75, reserved: 25}`, the step returned `{balance: 75}`, and a put of that row reset `reserved`.
The same happened without a wait through a node that had not received the addition yet.

**Cause.** A read carried the column count of its gateway's catalog, and the result was cut to that. An addition ends no interactive transaction, so nothing refused the step.

**Fix.** A row shard returns the column count of its own catalog at the time of the read, and a scan takes the largest of its shards. A gateway with fewer columns fetches the catalog and decodes the same reply again;
a second send would have reported a first commit as a duplicate. `WrittenCatalogVersion` records the catalog version of every write, adds included, so a new leader has every column that a commit has set.

**Tests.** `ColumnChangeIsolationTest`: a waiting step, a waiting commit, a lagging gateway and a lagging new leader. The script of `core2-4` had stopped failing before this fix, while its test still failed.

**Cost.** One small record for each row shard and catalog version under which it is written. A new leader waits until its node has that version.

## A column name that another column took

Found by the developer, in the search for the same mistake with other changes.

**How it showed.** A transaction read `reserved: 25`. The column was renamed, and a new or renamed column took the name. The transaction put back what it had read, and committed: the 25 was in the other column, and the original was reset.

**Cause.** A rename ends no transaction, and each step resolves its names anew.

**Fix.** `SeenSchemas` keeps the names that a transaction may have returned, and the transaction gets RETRY once one of them belongs to another column. A step that is bound to an older catalog than its coordinator's is bound again.

**Test.** `ColumnChangeIsolationTest.transactionEndsOnceAColumnNameMeansAnotherColumn`.

By reading, drops, bounds and attachments are safe, since they end the table's transactions, and so are snapshots, whose cut has one catalog version.
