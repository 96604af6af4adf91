# An import skipped a file that an earlier export also had

`leads-9`, found by a tester of open leads.

**Symptom.** After `import --replace` of three successive exports, a refund was COMMITTED and in its document, but not in its row.

**Cause.** Batch ids derived from one file's bytes. The table had returned to its first contents, so its batches counted as done.

**Fix.** The ids of an export's batches include a digest of all its data and outcomes, and `source.json` names the backup.

**Test.** `ImportedOutcomeTest.fileThatAnEarlierExportAlsoHadIsImportedAgain`.

**Cost.** An import reads the export once more. An import of an export that was edited since it began starts over and needs `--replace`. The first version of this fix [repeated the imports of earlier releases](import-of-earlier-release-runs-again.md).

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
