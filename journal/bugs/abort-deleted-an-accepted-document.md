# An aborted transaction deleted an accepted document

`mongodb6-15`, found by a tester of MongoDB.

**Symptom.** Another program inserted a key whose insert was prepared. After the abort and the acceptance, the document was deleted.

**Cause.** `ChangeFlusher` took a change with an absent outline for a delete, although it had no edit.

**Fix.** The flush decides from the edits and the present record.

**Tests.** `DeferredWritesTest.abortedInsertKeepsTheAcceptedDocumentOfAnotherProgram`.

**Cost.** None.
