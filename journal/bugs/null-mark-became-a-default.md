# A CSV file's null mark became an empty string or a default

**Names:** `operator9-2`, `tools9-3` and `operator10-3`. **Found by** a tester of the operator's tools, and one of the fix.

**Symptom.** With `--null NA`, the line `NA,Namibia,15` was imported under the key `""`, and `NA` in a `NOT NULL` column with a default became that default.

**Cause.** The parser reports the mark as it does an empty field, which does stand for a default.

**Fix.** The mark is null, so a `NOT NULL` column refuses it with its line, as in `postgres-text`. A column that PostgreSQL computes is still left to it (`AttachedImportTest.nullMarkLeavesAComputedColumnToPostgresql`).

**What failed.** The first fix left the test for an empty row inverted: a line of marks was skipped, and a blank line became a row with the key `""`. The second skipped a row of only `""` too, since with a mark the parser reports that like an empty field. `QuoteTrackingReader` now tells them apart. The exception for a computed column also covered the literal default of a type that is held as text, so such a column now refuses the mark.

**Open.** Beside a mark, [no field gives a string's default](empty-field-beside-a-null-mark-is-no-default.md).

**Tests.** `DatabaseExportImportTest.nullMarkInANotNullColumnIsRefused`, `emptyRowIsSkippedBesideANullMark` and `rowOfQuotedEmptyStringsIsKeptBesideANullMark`; `AttachedImportTest.nullMarkIsNotTheDefaultOfATextHeldColumn`.

**Cost.** A file that relied on it needs an empty field there, or for a string must omit the column. A row whose key and other fields are all empty strings needs a `""`, as without a mark.
