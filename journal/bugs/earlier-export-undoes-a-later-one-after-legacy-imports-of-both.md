# An earlier export undoes a later one if 0.3.0 had imported both

`recheck2-imports-2`, found by a tester of imports and backups. **Open.**

**Symptom.** 0.3.0 runs `import E1` and `import E2 --replace`. After the upgrade, `import E1 --replace` exits with 0 and writes E1 again, while the ids of E2 stay COMMITTED. 0.3.0 had no guard against this.
If 0.3.0 imported both with `--replace`, the rerun writes nothing, but records E1 as the latest export. E2 is then refused as the earlier one.

**Cause.** `LegacyImports.hasLaterExport` returns false if E1 has a committed batch under any options. That proves that E1 was imported, not that it was imported last.

**Suggested fix.** Refuse an export that has legacy batches only under other options and no new commit, since the order is unknown. Do not record a legacy rerun that wrote nothing as the latest export.

**Test.** `ImportLockTest.earlierExportDoesNotUndoALaterOneAfterLegacyImportsOfBoth`, expected to fail. It covers the first sequence.
