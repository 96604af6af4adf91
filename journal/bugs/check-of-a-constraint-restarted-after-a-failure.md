# The check of a constraint restarted after a failure

**Name:** the known issue on slow checks. **Found by** a tester who checked histories.

**Symptom.** On busy cores, the check of 20,000 rows and as many documents took up to 56 s, since each failure began it again.

**Cause.** A failed check was discarded with its cursor.

**Fix.** A node keeps its four latest failed checks, and the next attempt under the same catalog continues at the page that failed. R164 already lets a check span snapshots. Another node still starts from the beginning. The time was not measured again.

**Test.** `SnapshotScanTest.failedScanContinuesAtItsCursor`, `RunningChecksTest.failedCheckIsContinuedUnderTheSameCatalog`.
