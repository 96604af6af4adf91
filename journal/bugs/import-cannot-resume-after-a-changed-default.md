# An import cannot resume after a changed default

**Name:** `tables10-3`. **Found by** a tester of attached tables. Open. A regression of [the marks of changed defaults](changed-constant-default-is-ignored.md).

**Symptom.** A CSV file has empty fields in a `NOT NULL` column, whose default changes after the import has stopped. Each repeat fails with `ID_CONFLICT`. Nothing is lost.

**Cause.** An empty field becomes the constant before the mark, and is omitted after it. The batch keeps its id, but has another fingerprint.

**Why it is open.** Skipping every committed id that conflicts would hide a batch that an earlier release parsed differently. Always omitting the column would make the batches of released versions conflict. Neither was built. The error now advises a file with only the missing records, in place of another repeat.

**Tests.** In `AttachedImportTest`: `importResumesAfterAChangedDefault` is expected to fail, and `importThatCannotResumeAfterAChangedDefaultAdvisesAnotherFile` shows the avoidance.
