# A table whose default violates its bound was refused

`clients8-7`, found by a tester of the clients.

**Symptom.** `DEFAULT 0 CHECK (quantity > 0)` passed `--dry-run`, and the attachment then failed with a message about bounds.

**Cause.** The attachment left that check to dry runs. The inspection, which reads no defaults, expected a bound.

**Fix.** A column with dry runs needs no bound.

**Test.** `ComputedDefaultTest.defaultThatViolatesItsBoundAbortsOnlyTheWritesThatOmitIt`.
