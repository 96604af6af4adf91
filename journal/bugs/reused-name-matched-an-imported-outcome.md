# A reused column name matched an imported outcome

`tools9-1`, found by a tester of the fixes.

**Symptom.** The source renamed `count` to `old_count`, and then added to it under an id. After the import and the addition of a new `count`, an add to `count` under that id got COMMITTED, and did not run.

**Cause.** The check for [reused names](reused-column-name-matched-another-request.md) saw only the source's definitions, and not those of the importing cluster.

**Fix.** No request is compared under a former definition of the source, or an older one, with a column name that the source has given up and the importing cluster has used.

**Test.** `ImportedOutcomeTest.nameThatTheSourceRenamedAndThisClusterReusedIsAConflict`.

**Cost.** A true resend with such a name gets ID_CONFLICT with the `outcome`, as in 0.6.0.

**Open,** as in 0.6.0: the source's last definition is always compared. So the same happens if the importing cluster renames a column that the source has renamed, and reuses its name. No fix was tried. A chain of imports was not run.
