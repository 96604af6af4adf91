# Reads of rows with many short values ended a coordinator node

`limits7-1`, found by a tester of limits.

**How it showed.** With heaps of 384 MiB, 32 clients that each read 10,000 rows of 125 one-character strings ended their coordinator node with `OutOfMemoryError`. So did 1,390 rows of 1,000 columns, over HTTP and gRPC.

**Cause.** A reply is charged its encoded size, about 20 bytes for such a value. Until it was encoded, it retained about 60 bytes of objects for the value, allocated before the charge.

**Fix.** A result keeps its stored form, which is about the size of its charge or smaller.

- `RowColumns` decodes its row at each access, so an encoder holds one decoded row at a time. The values of dropped columns are erased first, since nothing charges them.
- `PackedEntryList` holds a page of rows or documents without an object for each small entry.
- A result that predates an added column shares its table's layout. It used to retain an index of column names of its own.
- Snapshot reads have their own cache of layouts, so they and transactions do not evict each other's.

No charge or limit has changed.

**Rejected.** Charging the decoded size, which would refuse legal reads on a small heap.

**Remaining.** A `row.get` still retains about 90 uncharged bytes of objects. 32 clients with batches of 80,000 gets ended no node.

**Test.** `ResultMemoryTest`, `ScanBinderTest` and `PackedEntryListTest`.

**Cost.** A node decodes each returned row and scanned document twice: for its size, and on the I/O thread for its encoding. One read of 1,390 rows of 1,000 columns took 0.8 s, against 1.1 s before, in one run each.
