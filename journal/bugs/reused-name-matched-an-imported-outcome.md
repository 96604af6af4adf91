# A reused column name matched an imported outcome

`tools9-1`, found by a tester of the fixes.

**Symptom.** The source renamed `count` to `old_count`, and then added to it under an id. After the import and the addition of a new `count`, an add to `count` under that id got COMMITTED, and did not run. The same happened if the source had renamed a column to `count` and a later cluster reused that name, and within one cluster after a rename to `count`, a drop and a reuse.

**Cause.** The check for [reused names](reused-column-name-matched-another-request.md) saw only the source's definitions, and only a column's later names.

**Fix.** `AmbiguousColumns` follows each name from the source through the later imported catalogs to the importing cluster. If a column had several names and one was reused, a request matches only if it does so without that name. Within one cluster, a column's earlier names count too.
No catalog has the renames from before cluster version 7, but only an outcome of that time can precede one, and it has only the weak hash. So under a former definition of a table, a one-shot request for tables that is valid now matches no such outcome.

**What failed.** The first fix checked only the source's former definitions, and only against the importing cluster. The rule for the weak hash at first applied to a former definition of a collection too, which has no columns (`UncomparableResendTest.requestFromBeforeTheFinalizationIsADuplicateAfterItsCollectionWasRecreated`).

**Tests.** In `ImportedOutcomeTest`: `nameThatTheSourceRenamedAndThisClusterReusedIsAConflict`, `nameThatBothClustersRenamedAndThisOneReusedIsAConflict`, `nameThatIsRenamedAndReusedAlongAChainOfImportsIsAConflict`, `nameOfARenamedColumnThatIsDroppedAndReusedIsAConflict` and `nameThatTheSourceReusedAfterARenameBeforeItsFinalizationIsAConflict`. In `UncomparableResendTest`: `nameThatIsReusedAfterARenameBeforeTheFinalizationIsAConflict`.

**Cost.** A true resend with such a name gets ID_CONFLICT with the `outcome`. Within one cluster so does any resend for that table from before the reuse. So does a resend from before the finalization once its table, column or index was dropped and created again, as in 0.6.0: `UncomparableResendTest.requestFromBeforeTheFinalizationIsADuplicateAfterItsTableWasRecreated` is expected to fail.

**The last two cases.** A rename leaves no other trace in a catalog.

- It had left the catalog, after 256 further drops and renames or 1 MiB of them. An evicted history with a rename now leaves one definition with masked names, for as long as its table has any other. Each reuse of a name of that table is then ambiguous, and other tables lose nothing. It needs no new format. Tests: `UncomparableResendTest.nameThatIsReusedAfterItsRenameHasLeftTheCatalogIsAConflict` and `FormerDefinitionsTest`.
- The source renamed the column before version 7, and the importing cluster reused its last name. For an outcome with only the weak hash, every column now counts as renamed. So a true resend from such an export gets ID_CONFLICT with its `outcome` once its table was dropped and created again, as within one cluster. Test: `ImportedOutcomeTest.nameThatTheSourceRenamedBeforeItsFinalizationAndThisClusterReusedIsAConflict`.
