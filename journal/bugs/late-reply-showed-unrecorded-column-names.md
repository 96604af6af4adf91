# A late reply showed column names that its transaction did not record

Entry: `recheck2-locks-4`. Found by the tester of [the fix for repeated steps](repeated-step-showed-unrecorded-column-names.md).

**Symptom.** A column was added during a step, and another was renamed before a paused gateway decoded the reply. Once that name passed to a new column, a put of the row wrote the wrong one.

**Cause.** The gateway decoded the reply with a catalog that the transaction's coordinator never checked.

**Fix.** The gateway repeats such an `execute` step, which records the names. That costs one round trip, or RETRY if the step no longer binds.

**Test.** `ColumnChangeIsolationTest.transactionEndsOnceANameFromALateReplyMeansAnotherColumn`.
