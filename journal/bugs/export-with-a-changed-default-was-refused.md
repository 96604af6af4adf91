# An export with a changed default was refused

**Name:** `tables10-4`. **Found by** a tester of attached tables. It precedes [the marks of changed defaults](changed-constant-default-is-ignored.md).

**Symptom.** An attached table with the source's present definition refused the export as a different definition.

**Cause.** The import compared the export's former constant with the target's present one.

**Fix.** It does not compare a default that PostgreSQL computes in the source or the target. The rows give every value.

**Test.** `AttachedImportTest.exportWithChangedDefaultsImportsIntoATableWithThePresentOnes`.

**Cost.** None. An export whose source had no mark, as one of 0.6.0, is still refused by a target with another constant.
