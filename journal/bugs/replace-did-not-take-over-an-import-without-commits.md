# `--replace` did not take over a stopped import of an export without commits

A lead without an entry, confirmed by a developer.

**Symptom.** The import of an export with `outcomes` but no commit stopped. The same export with `--replace` was refused, although the manual and the error recommended that option.

**Cause.** Such an export is a reload, which may change no record of a used store. The records that the stopped run had not written counted as changes.

**Fix.** `ExportImport.checkReload` skips a store that an unfinished run of the same data files holds: that run passed its checks, and its lock has admitted no writer since.
Other data files may be those of an earlier export, so they still need a new `--run-id`, as the manual now says.

**Test.** `ImportLockTest.replaceTakesOverAStoppedImportOfTheSameExportWithoutCommits`.

**Cost.** None.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
