# A surplus null mark hid a shifted CSV row

A lead of a tester of the operator's tools.

**Symptom.** With `--null NA`, the line `5,Smith,John,NA` was imported under a header of three columns, with `John` in the last.

**Cause.** The parser reports a mark as it otherwise does an empty field, so the mark passed for a trailing separator.

**Fix.** A mark counts as a field, and the line is refused.

**Test.** `DatabaseExportImportTest.surplusNullMarkIsAField`.

**Cost.** A file with more marks than columns is refused.
