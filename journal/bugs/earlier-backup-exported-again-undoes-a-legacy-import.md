# An earlier backup that was exported again undid an import of 0.3.0

`imports3-1`, found by a reader of the import's checks.

**Symptom.** 0.3.0 imports E2. After the upgrade, the earlier backup is exported again and imported with `--replace`. That exits with 0, and the ids of E2 stay COMMITTED without their writes.

**Cause.** `LegacyImports.hasLaterExport` assumed that an export in format 4 is later than all that an earlier release imported.

**Fix.** The [comparison with the cluster's outcomes](unrelated-export-decides-the-order-of-two-exports.md) ignores formats.

**Test.** `ImportLockTest.earlierBackupThatIsExportedAgainDoesNotUndoALegacyImport`.

**Cost.** That of the comparison.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
