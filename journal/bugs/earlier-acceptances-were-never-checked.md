# Records that were accepted before the finalization were never checked

A lead of the review of the fixes.

**Symptom.** A constraint showed as valid over rows of another program that 0.6.0, or this release before its finalization, had accepted.

**Cause.** Only an acceptance at cluster version 7 makes constraints pending.

**Fix.** The finalization makes those pending that an acceptance may have affected: each foreign key of an attached table, and the constraints of a store whose indexes may have been renewed. The metadata shard's leader then checks them.

**Tests.** `RollingUpgradeTest.finalizationChecksTheConstraintsOfRecordsThatWereAcceptedBefore`, `ConstraintRepairsTest.finalizationMakesOnlyTheConstraintsOfEarlierAcceptancesPending`.

**Cost.** One scan of each such index after the finalization, also where only its store's first index was dropped.
