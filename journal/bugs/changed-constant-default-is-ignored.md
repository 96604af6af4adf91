# A changed constant default was ignored

**Name:** `clients10-3`. **Found by** a tester of the clients and connectors. Release 0.6.0 has it too.

**Symptom.** After `ALTER COLUMN ... SET DEFAULT` on an attached table, inserts kept the former constant, or null. Neither `status` nor `table attach` reported it.

**Cause.** The first attachment copies a constant default into the catalog, and nothing read it again.

**Fix.** From cluster version 7 on, `ComparedTypeRecorder` polls a hash of each table's definition, and compares the defaults when it changes and at each `table attach`. A column whose default differs by value is marked as computed, so dry runs follow PostgreSQL. The catalog keeps the constant.

- The mark ends the table's open transactions, since a command for a table with dry runs has one more byte.
- The version of a dry run's copy includes the computed columns, since a copy has only their defaults.

**Rejected by reading.**

- Updating the catalog's default would change committed rows. A row that precedes a `table add-column` is stored without that column until it is flushed, and `TableLayout.decodeValues` fills in the present default.
- Refusing writes while the defaults differ would stop, at the upgrade, each table whose default has changed since 0.6.0 attached it.

**Tests.** `ChangedDefaultTest`, `OutsideDefinitionTest.attachmentAcceptsAChangedConstantDefault` and `AttachedImportTest.changedDefaultIsKeptAndIsNoValueForTheNullMark`.

**Cost.** One query a second from the metadata shard's leader, and one inspection of each attached table on a new leader. Each write that omits a marked column takes a dry run, until the table is detached and attached again. A repeated `table create` or `table add-column` with the former default is refused as a different definition.

**The window.** A write before the next poll still got the former default. Now a request that could take a default from the catalog waits for a query that began after it arrived (R330). The query reads the OIDs of the table's defaults, and the columns only if those have changed.
A check inside the read of the row would have cost no round trip, but a put reads nothing, and neither does a write of a cached row. Test: `ChangedDefaultTest.writeRightAfterAChangeNeverTakesTheFormerDefault`.
It costs one shared round trip for each request that omits a column of an attached table or may create its row by an add. That was not measured. Tables that Twofold has created do not pay it.

**The copies.** A restored or imported copy kept the former default. From cluster version 8 on, the catalog has the new constant beside it, and a copy takes that. The restore first completes the rows that precede the column, so the copy needs only one constant.
From an earlier backup the copy gets no default, as for any computed one. Tests: `UnrecordedDefaultTest`.
