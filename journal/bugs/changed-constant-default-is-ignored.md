# A changed constant default was ignored

**Name:** `clients10-3`. **Found by** a tester of the clients and connectors. **Partly open.** Release 0.6.0 has it too.

**Symptom.** After `ALTER COLUMN ... SET DEFAULT` on an attached table, inserts kept the former constant, or null. Neither `status` nor `table attach` reported it.

**Cause.** The first attachment copies a constant default into the catalog, and nothing read it again.

**Fix.** From cluster version 7 on, `ComparedTypeRecorder` polls a hash of each table's definition, and compares the defaults when it changes and at each `table attach`. A column whose default differs by value is marked as computed, so dry runs follow PostgreSQL. The catalog keeps the constant.

- The mark ends the table's open transactions, since a command for a table with dry runs has one more byte.
- The version of a dry run's copy includes the computed columns, since a copy has only their defaults.
- `restore`, `export` and `import` say that a copy has the former default.

**Rejected by reading.**

- Updating the catalog's default would change committed rows. A row that precedes a `table add-column` is stored without that column until it is flushed, and `TableLayout.decodeValues` fills in the present default. A restore keeps the former constant for the same reason.
- Refusing writes while the defaults differ would stop, at the upgrade, each table whose default has changed since 0.6.0 attached it.

**Tests.** `ChangedDefaultTest`, `OutsideDefinitionTest.attachmentAcceptsAChangedConstantDefault` and `AttachedImportTest.changedDefaultIsNamedAndIsNoValueForTheNullMark`.

**Cost.** One query a second from the metadata shard's leader, and one inspection of each attached table on a new leader. Each write that omits a marked column takes a dry run, until the table is detached and attached again. A repeated `table create` or `table add-column` with the former default is refused as a different definition.

**Open.** A write that precedes the next poll gets the former default, and so does each write to a restored or imported copy. One run on real processes showed the first, and the second after an import. A fix for the copy needs a second constant in the catalog, and was not tried. `UnrecordedDefaultTest` has two tests of the copy that are expected to fail.
