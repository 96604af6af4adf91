# An upgrade step silently removed constraints and expiry

Entry: `operator8-1`. Found by a tester of the operator's tools.

**Symptom.** The changelog had some tables and collections detached and attached again. Afterwards a duplicate and an orphan committed, and nothing expired.

**Cause.** The indexes of `add-index` and the expiry policy exist only in Twofold's catalog, and end with a detachment. Neither the command nor the step said so.

**Fix.** `detach` lists what has ended. The steps and the manual say to stop the writers, and to add those again. A detached store belongs to its owner, who may change it freely, so the definitions are not kept for a later attachment.

**Tests.** `AttachedImportTest.detachmentNamesTheIndexesAndThePolicyThatEnd`.

**Cost.** One more read of the catalog. `--json` and the API print no such list.
