# The backup time of an unrelated export decides whether an export is the earlier one

`recheck2-imports-3`, found by a tester of imports and backups. **Open.**

**Symptom.** E1 and E2 are successive exports of one cluster. F is another cluster's export of the same stores, merged with `--keep-extra-keys`.
If F is the oldest, `E2`, `F`, `E1 --replace` exits with 0, and the COMMITTED ids of E2 lose their writes. If F is the newest, `E1`, `F`, `E2 --replace` is refused with "was imported from a later export"; 0.3.0 had no such refusal.

**Cause.** `ImportRun.isOlderThan` compares with the store's last `backupTimeMs`, which is that of F. `sharesCommits` checks whether the cluster has the commits, not whether the store's last export had them.

**Suggested fix.** Keep the latest backup time for each source history of a store.

**Test.** `ImportLockTest.earlierExportDoesNotUndoALaterOneAfterAnOlderUnrelatedExport`, expected to fail. It covers the lost writes, not the refusal.
