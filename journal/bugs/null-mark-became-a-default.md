# A CSV file's null mark became an empty string or a default

**Name:** `operator9-2`. **Found by** a tester of the operator's tools.

**Symptom.** With `--null NA`, the line `NA,Namibia,15` was imported under the key `""`, and `NA` in a `NOT NULL` column with a default became that default.

**Cause.** The parser reports the mark as it does an empty field, which does stand for a default.

**Fix.** The mark is null, so a `NOT NULL` column refuses it with its line, as in `postgres-text`.

**Test.** `DatabaseExportImportTest.nullMarkInANotNullColumnIsRefused`.

**Cost.** A file that relied on it needs an empty field there.
