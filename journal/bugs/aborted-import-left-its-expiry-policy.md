# An aborted import left its expiry policy for the next one

Entry: `operator8-4`. Found by a tester of the operator's tools.

**Symptom.** An import with a policy of one day was aborted while it added indexes. The next export had 90 days, but its table kept the one day without a message, and `expiry resume` deleted all its rows.

**Cause.** An import copies its policies before its publication, an abort removed only foreign keys, and a store's own policy silently wins.

**Fix.** An abort removes the paused policies of its stores. An import names each store whose own policy differs from the export's, before it writes.

**Tests.** `ImportVisibilityTest.abortRemovesThePausedPoliciesOfItsStores` and `importNamesAPolicyThatItsExportLacks`.

**Cost.** An abort also removes a paused policy that the empty store had before the import. It leaves the import's plain and unique indexes.
