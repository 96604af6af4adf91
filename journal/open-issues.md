# Names of the known issues

[The bug reports](bugs) have the cause of each named [known issue](../docs/known-issues.md), and the test that shows it, if there is one.
Entry numbers refer to [the earlier issues](earlier-issues.md), which list some lesser open ones too.

| Trigger | Name |
|---|---|
| A `WHEN OTHERS` handler discards a trigger's write. | [Journal](independent-check.md#release-060). A search of the text cannot find every call. Refusing triggers in any database with such a handler would be safe, but would refuse many schemas. |
| MongoDB's cache is too small for one document's index keys, or an index that rejects a document is created around its commit. | `reports-4` |
| Many clients add to rows of about 1 MiB faster than the nodes can log those rows. | `recheck9-rows-1` |
| Several holders go idle on a row, one after another, while a conflicting request waits for it, and at least half of the row's recent interactive transactions are that slow. | `recheck-tools-4` |
| A MongoDB document of megabytes gets dozens of writes a second that need its body: `set`, `unset`, or appends that are rejected. | `recheck-locks-4` |
| One transaction writes several hundred thousand documents while other programs take the nodes' cores. | `stress-5` |
| A site or a coordinator node fails under a high load. | [Failover](failover.md#where-the-time-went-in-050), [three sites](three-sites.md) |
| Reads and writes of the same busy keys pile up during a partition, on saturated cores. | [Liveness](liveness.md#busy-keys-after-a-partition) |
| Thousands of index lookups a second run on a hundred shards. | [Indexes](indexes.md#the-fan-out) |
| A shard is split. | [Splits](splits.md#the-pause-on-real-processes) |
| MongoDB suddenly has a small fraction of the capacity that the load needs. | [An overloaded database](database-overload.md#on-32-cores) |
| A check or index is added in PostgreSQL to a column with dry runs, and rejects a row that is committed but not yet flushed. | [Ordinary schemas](ordinary-schemas.md#decisions) |
| A token bucket of over 64 KiB limits the nodes' links to about 10 Mbit/s. | `recheck2-core-3` |
| Dozens of schema changes run at once on megabytes of schemas. | `recheck-schemas-8` |
| All nodes restart under load, or nodes are short of CPU, while thousands of callers retry. | Entries 5, 17, 22 |
| A cluster of many machines is overloaded or grown near its capacity, or loses a coordinator or a disk on slow machines. | Entries 16, 21, 25, 26 |
| Another program drops or replaces a managed MongoDB collection. | Entry 23, `recheck8-db-3` |
| A stopped MongoDB collection has over 32 MiB of unflushed commits on one shard. | `recheck8-db-4` |
| One request makes thousands of edits to a very large document. | Entry 20 |
| Interactive transactions take exclusive locks on a few keys faster than the locks change hands. | Entry 6 |
| An application repeats the creation of a table while `table set-bounds` scans it. | `recheck-replies-2` |
| Snapshots are requested while another program locks a PostgreSQL table. | `connectors4-3` |
| `table attach` starts while a table is being created, or while another cluster in the same database changes one. | `connectors4-5` |
| A document that a partial MongoDB index with a collation omits has a `$symbol` in the indexed field. | `recheck-mongodb-2` |
| A stopped MongoDB collection is accepted within a second of an update or delete of a document that is not among the last 1,000 that caused the stop. | `recheck-mongodb-3` |
| A node stops while it holds a snapshot. | Entry 27 |
| A request is resent after its table, column or index was dropped or renamed. | Entry 35 |
| A shard's leader changes about 1,000 times. | Entry 42 |
| More than 256 scans are open on one shard. | Entry 29 |
| An export is imported into an attached table with a generated column. | [Independent check](independent-check.md#release-060), find 8 |
| A collection whose `_id`s are `long`s is restored or imported. | The same |
| A unique index or foreign key is added while the nodes are short of CPU. | [Independent check](independent-check.md#the-built-in-stores) |
| An export with constraints or document indexes is imported into a cluster of version 5. | None |
| A cluster is upgraded while an unfinished import of 0.4.0 locks only some of its export's tables and collections. | None |
