# An archive resumed with a retention from before a rollback

A lead of a tester of the operator's tools.

**Symptom.** 0.7.0 left an archive with 60d. After a rollback, 0.6.0 gave it 100d and left it. After the upgrade, `archive start` resumed it with 60d, which deletes points without a token.

**Cause.** Release 0.6.0 does not update the record of a former archive.

**Fix.** Before the finalization, that record has no retention, so resuming the archive needs one.

**Test.** `ArchiveTest.archiveThatWasLeftBeforeTheFinalizationNeedsItsRetentionAgain`.

**Cost.** That `--retention`.
