# An import expired the target's own outcomes

`operator-3`, found by a tester of the operator's tools.

**Symptom.** After the import of an export from a cluster with a retention of one day, a two-day-old id that the target had committed was EXPIRED.

**Cause.** One watermark both barred ids from running and hid and deleted outcomes, and the import raised it.

**Fix.** The imported watermark is stored apart, and only bars ids without an outcome. Backups and exports (format 4) carry both. The retention record has format 2 once it holds an imported watermark. A refusal was rejected, because it would also refuse each refresh of a copy from a newer export.

**Test.** `ImportedOutcomeTest.importedWatermarkExpiresOnlyIdsWithoutAnOutcome` and `BackupTest.outcomesComeWithTheHighestWatermark`.

**Cost.** None measured. An unseen id below the imported watermark still cannot run, since it may have committed in the source.
