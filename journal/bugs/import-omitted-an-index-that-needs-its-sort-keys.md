# An import omits an index whose row fits only with its sort keys

`stores9-3`, found by a tester of the stores. **Open:** no fix was tried. [The sort keys](lookup-ordered-a-later-number-as-text.md) caused it.

**Symptom.** A row had a text of 1,005 bytes and a `numeric(38,18)` in one index. Its import reported that the index was not added, and exited with 1.

**Cause.** A sort key counts a number without its trailing zeros. An import builds its indexes while the columns are still plain strings, which count all of their text. A fix would give the columns their compared types before that.

**Test.** `AttachedImportTest.indexWhoseRowFitsOnlyWithItsSortKeyIsImported` is expected to fail.
