# An export without `line-counts.txt` was imported unchecked

`operator-9`, found by a tester of the operator's tools.

**Symptom.** A copy lacked that file and a collection's. The import exited with 0, and an id was COMMITTED without its document.

**Cause.** An absent count file was taken for an export of 0.2.0, and the collections were taken from the directory listing.

**Fix.** `ExportDirectory` requires a file for each table and collection of the export's catalog. From format 3 on it requires a count for each, which also detects a truncated count file.

**Test.** `ImportedOutcomeTest.exportWithoutItsLineCountsIsRefused`.

**Cost.** To leave data out on purpose, one keeps the file and lowers its count.
