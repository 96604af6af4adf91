# A new export of known files is skipped

Entry: `tools3-1`. Found by a tester of the operator's tools. Open, with no attempt at a fix.

**Symptom.** Release 0.3.0 imports two exports without outcomes. A third has one file of each. Its import with `--replace` skips both files, and exits with 0.

**Cause, by reading.** The shortcut for an export whose records are all known bypasses `requireCurrentBatches`.

**Test.** `ImportLockTest.newExportWhoseFilesWereAllImportedIsWrittenOrRefused` is expected to fail.
