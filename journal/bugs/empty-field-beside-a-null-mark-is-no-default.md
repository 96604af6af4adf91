# Beside a null mark, an empty field is no string's default

`operator10-4`, found by a tester of the operator's tools. **Open.** Release 0.6.0 has it too.

**Symptom.** With `--null`, an empty field of a string column is the empty string. The manual of 0.6.0 promises null or the default, with no exception for a mark. There the mark itself gave the default, [which is now refused](null-mark-became-a-default.md), so no field does.

**Cause.** The manual also promises to read the files of `COPY`, and the two promises conflict. `COPY (SELECT 1, '', NULL) TO ... (FORMAT csv, NULL 'NA')` writes `1,,NA`, and `COPY FROM` reads that empty field as the empty string despite a default. Both were run on PostgreSQL 18.6.

**Why it is open.** A file does not show who wrote it. Taking the default would silently change the values of `COPY`. A refusal would stop those files, which 0.6.0 imports correctly. A fix needs a second mark, like the option `DEFAULT` of `COPY`.

**Tests.** In `DatabaseExportImportTest`: `emptyFieldBesideANullMarkIsTheDefaultOfAString` is expected to fail, and `emptyStringOfCopyIsKeptBesideANullMark` shows what a fix must keep.

**An empty row.** `COPY` writes a row of only empty strings as bare separators. The import skips it like a spreadsheet's empty row, and prints "skipped 0", as runs on real processes showed. `emptyRowIsSkippedBesideANullMark` asserts that skip.

**A row of only empty fields** is ambiguous likewise: a spreadsheet's empty row, or the empty strings of `COPY`. Release 0.6.0 imported it beside a mark. It is now skipped, and if all its columns are strings the command counts it and says how to import it (`rowThatCopyWritesForEmptyStringsIsCountedAsSkipped`).
