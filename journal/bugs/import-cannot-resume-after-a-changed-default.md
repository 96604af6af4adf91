# An import cannot resume after a changed default

**Name:** `tables10-3`. **Found by** a tester of attached tables. A regression of [the marks of changed defaults](changed-constant-default-is-ignored.md).

**Symptom.** A CSV file has empty fields in a `NOT NULL` column, whose default changes after the import has stopped. Each repeat fails with `ID_CONFLICT`. Nothing is lost.

**Cause.** An empty field becomes the constant before the mark, and is omitted after it. The batch keeps its id, but has another fingerprint.

The command also filled in the former constant for the whole file if it read the catalog within a second or two of the change.

**Fix.** An empty field of an attached table omits its column, so the shard takes the default (R330).

**Rejected.** Skipping every committed id that conflicts would hide a batch that an earlier release parsed differently.

**Tests.** `AttachedImportTest.importResumesAfterAChangedDefault`.

**Cost.** Such an import that an earlier release has begun cannot resume. Its error advises a file with only the missing records.
