# The import of a later export omitted its deletes

`tools-4`, found by a tester of the operator's commands.

**Symptom.** After `import --replace` of a second export, a transaction was COMMITTED with its append and without its delete.

**Cause.** An import only writes records, and then declares all outcomes whole.

**Fix.** Where an earlier export of the same source may have been imported, the import compares the cluster's keys with the export's and refuses before any change. It cannot delete them safely: nothing distinguishes a key that the source deleted from one that the target's clients wrote.

**Test.** `ImportedOutcomeTest.laterExportIsRefusedWhileAKeyThatItDeletedExists`.

**Cost.** Such an import scans each table and collection, and keeps a hash of each key of one file. A deliberate merge needs `--keep-extra-keys`.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
