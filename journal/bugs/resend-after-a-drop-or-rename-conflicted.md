# A true resend conflicted after a drop, a rename or a restore

**Names:** entry 35, `transfer6-7` and `operator8-3`. **Found by** testers of resends, of transfers and of upgrades.

**Symptom.** A resend got ID_CONFLICT, with the right `outcome`, once its table, collection, column or index had been dropped or renamed, and after a restore if a `real` column had rounded its value.
After an import, so did a request that 0.6.0 had decided with a parameter of `-0.0`.

**Cause.** A fingerprint holds ids and stored values, which only the definitions of its time yield. The comparison with an imported outcome omitted the signs of zeros.

**Fix.** From cluster version 7 on, the catalog keeps the definitions that its last 256 such changes replaced, within 1 MiB. After a conflict, the gateway binds the request under each earlier combination of its stores, and compares again.
That also serves outcomes of earlier releases, steps, and imported outcomes whose schemas change after the import. Stored results are omitted, since they may hold dropped values. An imported outcome is compared with the signs of zeros too.

**Not chosen.** A hash of the request's spelling in each outcome would cost every commit a second hash, and would not match across interfaces.

**Tests.** `UncomparableResendTest`, `ImportedOutcomeTest.resendHasItsResultsWhateverTheColumnsOfThisCluster`.

**Cost.** Format 8 of the catalog. A true conflict takes one more round trip for each kept change of its stores. A commit pays nothing.

**Limit.** Changes before the finalization, and those beyond the last 256 or 1 MiB, are not kept. Nor is a request compared across [a rename whose former name was reused](reused-column-name-matched-another-request.md).

**Undone.** A restore also kept the tables that had a `real` column, so that a resend was rounded as before. But an outcome does not say whether it preceded the restore. So two later requests under one id, whose values rounded to the same `real`, counted as one.
A false COMMITTED is worse than an ID_CONFLICT with the right `outcome`, so that part was removed. `ComputedDefaultTest.valueThatOnlyRoundsToThatOfALaterCommitIsAConflictAfterARestore` guards that, and `resentValueThatWasRoundedIsADuplicateAfterARestore` is expected to fail.
