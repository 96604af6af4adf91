# The layouts of many wide tables exhausted the heap

Entry: `limits7-2`. Found by a tester of the limits.

**Symptom.** With 137 tables of 1,000 columns, well within the 4 MiB for schemas, a row node of 384 MiB ended with `OutOfMemoryError`.

**Cause.** Each row shard's leader built the layouts of all tables after every schema change, at about 140 bytes a column, and kept its own copy.

**Fix.** A node's shards share one cache, which builds a layout at its first use.

**Test.** `WideTablesTest`. One scan of 32 shards allocated 562 MB beside 30 such tables, and now allocates under 4 MiB.

**Cost.** One more volatile read for each lookup. It was not measured.
