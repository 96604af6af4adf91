# An aborted import left its expiry policy for the next one

Entry: `operator8-4`. Found by a tester of the operator's tools.

**Symptom.** An import with a policy of one day was aborted while it added indexes. The next export had 90 days, but its table kept the one day without a message, and `expiry resume` deleted all its rows.

**Cause.** An import copies its policies before its publication, an abort removed only foreign keys, and a store's own policy silently wins.

**Fix.** The catalog change that decides to publish adds the policies, so no abort can follow them. An import names each store whose own policy differs from the export's, before it writes.

**What failed.** The first fix had an abort and a backup remove the paused policies of the import's stores. That also removed a paused policy which a store had of its own. And it missed a copied policy that `expiry resume` had started meanwhile (`operator9-6`, found by a tester of the operator's tools).

**Tests.** `ImportVisibilityTest.importHasNoPolicyOfItsExportWhileItCanBeAborted`, `abortAndBackupKeepAStoresOwnPausedPolicy` and `importNamesAPolicyThatItsExportLacks`.

**On real processes.** The script of `operator9-6` waited for a policy before the publication, which no longer exists. Interrupted at its policy or its index, whichever comes first, the import loses 100 rows at `afd53a87`, and none at `1dbd3c6e`.

**Cost.** Before cluster version 7 the command still adds the policies itself, in the call before the publication. An abort that comes between the two leaves them, paused. So does a backup between the decision and the publication. Both are open (`ImportPhaseTest.backupBeforeThePublicationHasNoPolicyOfTheExport` is expected to fail): only a record of each policy's origin would tell it from a store's own. An abort leaves the import's plain and unique indexes.
