# An id that was COMMITTED in both clusters stopped an import

`recheck-tools-3`, found by a tester of recent fixes.

**Symptom.** Each run failed after its reservation and left the export's other ids UNKNOWN.

**Cause.** The [fix for aborted ids](import-writes-data-of-aborted-id.md) stopped at every conflict, including two commits whose fingerprints differ only by table ids.

**Fix.** The import looks up a conflicting id and stops only if it is ABORTED.

**Test.** `ImportedOutcomeTest.idThatIsCommittedInBothClustersKeepsItsOutcome`.

**Cost.** One lookup for each conflicting commit.
