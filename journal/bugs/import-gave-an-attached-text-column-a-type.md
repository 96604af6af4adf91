# An import gave an attached `text` column the source's type

`operator10-2`, found by a tester of the operator's tools. No release has it.

**Symptom.** An export with a `numeric(24,2)` went into an attached table with `text` there. Later puts stored `007` as `7.00`, and other strings were aborted.

**Cause.** The publication gave the source's comparisons to every plain string column, as if the import had created its table.

**Fix.** Only the tables that an import created get them. From cluster version 7 on, its record keeps the catalog's next id at the lock, so a resumed import finds the same tables. An abort records their ids for the next import.

**What failed.** The first fix skipped only attached tables, so a table that was created through Twofold still got the types.

The second left a sentence about that in the manual (`final10-1`, found by a tester of the release).

**Tests.** `AttachedImportTest.attachedTextColumnGetsNoTypeOfTheExport` and `ImportedTypesTest`.

**Cost.** Two fields in an import's record. Its tables keep plain strings, as in 0.6.0, if it began before the finalization. So do those that an unfinished or aborted import left in a backup, which omits such records. Drop them before the next import.
