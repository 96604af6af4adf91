# An import omits an index whose row fits only with its sort keys

`stores9-3`, found by a tester of the stores. **Partly open:** the index follows the publication. [The sort keys](lookup-ordered-a-later-number-as-text.md) caused it.

**Symptom.** A row had a text of 1,005 bytes and a `numeric(38,18)` in one index. Its import reported that the index was not added, and exited with 1.

**Cause.** A sort key counts a number without its trailing zeros. An import builds its indexes while the columns are still plain strings, which count all of their text.

**Fix.** After the publication, the import repeats each failed addition of an index with sort types.

**Limits.** Until then the index is absent, and an import that is interrupted there only names it when it is run again. Closing that needs the compared types in the step that adds an index, and their removal by an abort; that was not tried.

**Tests.** `AttachedImportTest.indexWhoseRowFitsOnlyWithItsSortKeyIsImported`. Its `indexWhoseRowFitsOnlyWithItsSortKeyPrecedesThePublication` is expected to fail.
