# Beside a null mark, an empty field is no string's default

`operator10-4`, found by a tester of the operator's tools. Release 0.6.0 has it too.

**Symptom.** With `--null`, an empty field of a string column is the empty string. The manual of 0.6.0 promises null or the default, with no exception for a mark. There the mark itself gave the default, [which is now refused](null-mark-became-a-default.md), so no field does.

**Cause.** The manual also promises to read the files of `COPY`, and the two promises conflict. `COPY (SELECT 1, '', NULL) TO ... (FORMAT csv, NULL 'NA')` writes `1,,NA`, and `COPY FROM` reads that empty field as the empty string despite a default. Both were run on PostgreSQL 18.6.

**No bug.** Since 0.7.0 the manual gives the reading of `COPY`, which loses no value. Taking the default would change the values of `COPY`, and a refusal would stop its files. The test that expected the default contradicted `emptyStringOfCopyIsKeptBesideANullMark` on the same file, and was deleted.

**The loss.** `COPY` writes a row of only empty strings as bare separators, and a spreadsheet writes an empty row alike. Release 0.6.0 imported both, and 0.7.0 skipped both.

**Fix.** If all columns are strings, such a row is an error of the first pass, unless `--empty-rows` says `keep` or `skip`. The count of skipped empty rows is gone.

**Tests.** In `DatabaseExportImportTest`: `rowThatCopyWritesForEmptyStringsIsRefusedUnlessItIsKept` and `emptyRowIsSkippedBesideANullMark`.

**Cost.** A spreadsheet's file with a null mark, only string columns and an empty row needs the option.
