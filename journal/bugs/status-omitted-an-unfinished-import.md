# The status omitted an unfinished import

Entry: row 3.24 of [the documented limits of 0.6.0](../documented-limits.md). Found by a reviewer of the manual.

**Symptom.** After its command had stopped, an import kept its stores locked and its ids UNKNOWN, while `twofold status` showed nothing.

**Cause.** Only the refused requests named the import.

**Fix.** `twofold status` lists the locked stores and the two remedies. The import still waits for an operator. A lease that aborts it was rejected: it would delete hours of loaded data whenever the command's machine restarts, and release ids whose commits the export holds, so that their resends would apply twice after a second import.

**Tests.** `ImportVisibilityTest.statusNamesAnUnfinishedImport`.

**Cost.** `status` takes up to 1 s longer while the metadata shard has no leader. The JSON has no such field.
