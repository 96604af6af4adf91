# `import` advised `--replace` for a duplicate in a unique index

Entry: `reports6-10`. Found by a tester who checked earlier reports.

**Symptom.** The advice did not help, and following it let other batches overwrite rows.

**Cause.** It was chosen by the code `ALREADY_EXISTS`, which unique indexes return too.

**Fix.** Only a conflict of keys gets it. Other rejections of the data get the advice to correct the line or the cluster.

**Tests.** `ImportRefusalTest.replaceIsAdvisedOnlyForAConflictOfKeys`.

**Cost.** None.
