# An unvalidated edit inside a wrapper never applied

`values7-7`, found by a tester of the fix for unstorable documents.

**Symptom.** Release 0.6.0 had committed a set of `{"$numberInt": "5"}` and then of a member inside it. After the upgrade its collection stayed stopped.

**Cause.** The commit respelled the first value as `5`, so the second edit failed as if another program had changed the record.

**Fix.** A commit whose respelled edits fail applies them as written, and respells only the result.

**Tests.** `DeferredWritesTest.committedEditInsideAWrapperThatItsPatchWroteIsApplied`.

**Cost.** None.
