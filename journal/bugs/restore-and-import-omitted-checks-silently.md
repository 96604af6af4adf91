# A restore into the built-in store, and an import, dropped checks without a message

Entry: `transfer6-8`. Found by a tester of imports and restores.

**Symptom.** A refund above its total, which the source aborted, committed in the copy. No command had said so.

**Cause.** `RestoreCheck.listOmissions` chose its list by the target's store. `export` and `import` had none.

**Fix.** `TraitOmissions` derives the list from the source's catalog, by table and column. `restore` and `export` print it before they write, and `import` prints what the target's tables lack.

**Tests.** `AttachedImportTest.exportRestoreAndImportNameTheDefinitionsThatTheyOmit`.

**Cost.** None.
