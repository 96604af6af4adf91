# An earlier export undoes a later one if 0.3.0 had imported both

`recheck2-imports-2`, found by a tester of imports and backups.

**Symptom.** 0.3.0 runs `import E1` and `import E2 --replace`. After the upgrade, `import E1 --replace` exits with 0 and writes E1 again, while the ids of E2 stay COMMITTED. 0.3.0 had no guard against this.
If 0.3.0 imported both with `--replace`, the rerun writes nothing, but records E1 as the latest export. E2 is then refused as the earlier one.

**Cause.** `LegacyImports.hasLaterExport` returns false if E1 has a committed batch under any options. That proves that E1 was imported, not that it was imported last.

**Fix.** The [comparison with the cluster's outcomes](unrelated-export-decides-the-order-of-two-exports.md) finds the ids of E2, whichever release imported them. The rerun of a finished import records nothing.

**Tests.** `ImportLockTest.earlierExportDoesNotUndoALaterOneAfterLegacyImportsOfBoth` and `rerunsOfTwoLegacyImportsWriteNothing`.

**Cost.** That of the comparison.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
