# A reused column name matched an imported outcome

`tools9-1`, found by a tester of the fixes.

**Symptom.** The source renamed `count` to `old_count`, and then added to it under an id. After the import and the addition of a new `count`, an add to `count` under that id got COMMITTED, and did not run. The same happened if the source had renamed a column to `count` and a later cluster reused that name, and within one cluster after a rename to `count`, a drop and a reuse.

**Cause.** The check for [reused names](reused-column-name-matched-another-request.md) saw only the source's definitions, and only a column's later names.

**Fix.** `AmbiguousColumns` follows each name from the source through the later imported catalogs to the importing cluster. If a column had several names and one was reused, a request matches only if it does so without that name. Within one cluster, a column's earlier names count too.

**What failed.** The first fix checked only the source's former definitions, and only against the importing cluster.

**Tests.** In `ImportedOutcomeTest`: `nameThatTheSourceRenamedAndThisClusterReusedIsAConflict`, `nameThatBothClustersRenamedAndThisOneReusedIsAConflict`, `nameThatIsRenamedAndReusedAlongAChainOfImportsIsAConflict` and `nameOfARenamedColumnThatIsDroppedAndReusedIsAConflict`.

**Cost.** A true resend with such a name gets ID_CONFLICT with the `outcome`. Within one cluster so does any resend for that table from before the reuse.

**Limit.** A rename or reuse counts only while a catalog keeps its former definition, so not if it preceded cluster version 7.
