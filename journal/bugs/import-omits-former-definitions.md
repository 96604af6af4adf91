# An import omitted the former definitions of its export

**Name:** `repairs8-5`. **Found by** a tester of the fixes.

**Symptom.** A request commits, its column is renamed or dropped, and the cluster is exported. After the import, its resend got ID_CONFLICT with the right `outcome`, as in 0.6.0. After a restore it was a duplicate.

**Cause.** An imported catalog travels and is stored as the public protobuf message, which had no [former definitions](resend-after-a-drop-or-rename-conflicted.md).

**Fix.** From cluster version 7 that message has them for an imported catalog. An imported outcome is compared under those of its own source, and never is another outcome. They count toward the 4 MiB of all imported catalogs, and are evicted first.

**Tests.** `ImportedOutcomeTest.resendWhoseColumnWasDroppedBeforeTheExportIsADuplicate`, `formerDefinitionsOfAnExportMatchOnlyItsOwnRequests`, and `CatalogLimitsTest.formerDefinitionsAreEvictedBeforeAnyImportedCatalog`.

**Cost.** One more round trip for a conflict that only such a definition binds.

**Limit.** An outcome names its source by a hash of the current definitions. If several imported catalogs have that hash, the request must match a former definition of each.
