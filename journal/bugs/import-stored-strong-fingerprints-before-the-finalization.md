# An import stored strong fingerprints before the finalization

**Name:** `values7-4`. **Found by** a tester of the fixes to values.

**Symptom.** After an export of cluster version 7 was imported at version 6 and the cluster rolled back, every imported id got ID_CONFLICT.

**Cause.** The import did not gate the outcomes' fingerprints.

**Fix.** The command reads the outcomes first, and is refused until `cluster finalize` if one has a strong hash. The node checks each outcome too.

**Test.** `FingerprintsTest.strongOutcomeIsImportedOnlyAtItsClusterVersion`.
