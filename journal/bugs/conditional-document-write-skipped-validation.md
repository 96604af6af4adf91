# A document write with a condition or an expression skipped MongoDB's validation

`reports6-12`, found by a tester who checked the reports of earlier bugs.

**Symptom.** `document.fare / 7 * 1.19` committed a number of 36 digits. Its collection then answered RETRY on that shard, also to a put or delete, and backups failed.

**Cause.** `PatchValidation` selected its documents with `isWrite()`, which is false for a `RuleWrite`. The commit could not encode the value, and any failed flush stopped the collection.

**Fix.** `CommandView.changesDocument` is the one predicate for writes. A commit whose result MongoDB cannot store is now logged as written. Its document is *unstorable*: the shard serves it from the log, retries it in a batch of its own, and takes the writes that repair it. The rest of the collection serves. From 64 such changes or 4 MiB on, the collection takes only deletes and replacements of those documents on that shard. Changes that are held back no longer count toward the shard's flush limits.

**Tests.** `GroupValidationTest.unstorableWriteIsRejectedWithAConditionOrAnExpression`; in `DeferredWritesTest`, `committedValueThatBsonLacksIsReadableUntilAWriteRepairsIt` and `manyRejectedCommitsAdmitOnlyRepairsAndDelayNoOtherCollection`. `commitThatAnIndexRejectsIsReportedUntilTheIndexIsDropped` now demands that the collection serves. Two tests that were expected to fail pass.

A cluster on which 0.6.0 had committed both writes of the script was started with this fix. Both documents could be read and backed up, and an edit and a delete repaired them.

**Cost.** Conditional and computed writes pay for the validation that plain ones have. While a document is unstorable, `status` names it and exits with 1, and the flush lag grows. A backup has it, but restores only into the built-in store.
