# An import dropped a constraint that was being revalidated, and exited with 0

**Name:** `operator9-3`. **Found by** a tester of the operator's tools. [The revalidation](accepted-rows-violated-valid-constraints.md) caused it, so no release has it.

**Symptom.** The source enforced a unique index that another program's accepted row violated. After the import the index was gone, and the exit code was 0.

**Cause.** The import excuses a pending index, which its source would have undone too. A revalidated one is pending, but never undone.

**Fix.** It counts as a valid one: the command fails with its name.

**Test.** `ConstraintCommandsTest.violatedConstraintDoesNotKeepAnImportFromAddingTheOthers`.

**Cost.** None.
