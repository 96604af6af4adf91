# An import omits the former definitions of its export

**Name:** `repairs8-5`. **Found by** a tester of the fixes. **Open:** no fix was tried.

**Symptom.** A request commits, its column is renamed or dropped, and the cluster is exported. After the import, its resend gets ID_CONFLICT with the right `outcome`, as in 0.6.0. After a restore it is a duplicate.

**Cause.** An imported catalog travels and is stored as the public protobuf message, which has no [former definitions](resend-after-a-drop-or-rename-conflicted.md). A fix needs a gated field there, within the limit of all imported catalogs.

**Test.** `ImportedOutcomeTest.resendWhoseColumnWasDroppedBeforeTheExportIsADuplicate` is expected to fail.
