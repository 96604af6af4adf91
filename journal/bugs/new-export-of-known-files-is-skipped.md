# A new export of known files is skipped

Entry: `tools3-1`. Found by a tester of the operator's tools.

**Symptom.** Release 0.3.0 imports two exports without outcomes. A third has one file of each. Its import with `--replace` skips both files, and exits with 0.

**Cause.** An export whose batches were all committed counted as a rerun, even if they came from different runs and had been overwritten.

**Fix.** It counts as one only if no other batch has followed its first, or if its batches committed in the order of its files with no other batch in between. Otherwise the import asks for a new `--run-id`.
Requiring the first condition alone was rejected: any later import of a file would fail the rerun of a finished import.

**Tests.** `ImportLockTest`: `newExportWhoseFilesWereAllImportedIsWrittenOrRefused`, `newExportWhoseFilesWereImportedInReverseOrderIsRefused`, `rerunOfALegacyImportSucceedsAfterAFileImport`.

**Cost.** The rerun of an earlier release's import reads the cluster's outcomes. It is refused if that release had skipped one of its files and another import lies in between, since a batch id does not name its store.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
