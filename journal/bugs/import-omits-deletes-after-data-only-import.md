# A later export's deletes were omitted after an import of the data alone

`recheck-tools-1`, found by a tester of recent fixes.

**Symptom.** After `import --replace`, a transaction was COMMITTED without its delete.

**Cause.** The [check for extra keys](import-of-later-export-omits-deletes.md) needed a shared commit or an imported catalog. An import without outcomes leaves neither.

**Fix.** With `--replace` and new commits, the import checks each of the export's tables and collections that exists.

**Test.** `ImportedOutcomeTest.laterExportIsRefusedWhileAKeyOfADataOnlyImportExists`.

**Cost.** Every merge with `--replace` into a table with other keys needs `--keep-extra-keys`. Without `--replace`, an export that shares no commit and no key with the cluster still counts as a merge, so keys that its source deleted remain.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
