# The backup time of an unrelated export decides whether an export is the earlier one

`recheck2-imports-3`, found by a tester of imports and backups.

**Symptom.** E1 and E2 are successive exports of one cluster. F is another cluster's export of the same stores, merged with `--keep-extra-keys`.
If F is the oldest, `E2`, `F`, `E1 --replace` exits with 0, and the COMMITTED ids of E2 lose their writes. If F is the newest, `E1`, `F`, `E2 --replace` is refused with "was imported from a later export"; 0.3.0 had no such refusal.

**Cause.** `ImportRun.isOlderThan` compares with the store's last `backupTimeMs`, which is that of F. `sharesCommits` checks whether the cluster has the commits, not whether the store's last export had them.

**Fix.** The import no longer orders exports by time, format or batch ids. Under its lock, `CommitCheck` reads the cluster's outcomes, and refuses an export that lacks an imported commit of a store that it would overwrite.
The one exception is a merge: `--keep-extra-keys` with a commit that is UNDECIDED here. A later export of the same history would have reserved that id.
An export without such a commit must also have the commits of the cluster's clients, unless it has a `--run-id`.

A pending id is no such proof, since a later export may have stopped while it committed its ids. So a run is now recorded before it reserves them, and resumes without the check.
A backup time for each source was rejected: earlier releases stored none, and a restored cluster continues another's history.

**Tests.** `ImportLockTest`: `earlierExportDoesNotUndoALaterOneAfterAnOlderUnrelatedExport`, `laterExportIsImportedAfterANewerUnrelatedExport`, `earlierExportDoesNotUndoTheDeletesOfALaterOne`, `earlierExportDoesNotUndoTheCommitsOfItsOwnCluster`.

**Cost.** An import that overwrites or reloads reads all outcomes of the cluster, and keeps a hash of each exported commit. Data without outcomes cannot overwrite a store with imported commits.
An import that fails in its reservation or at a table's creation keeps its lock. Outcomes do not name their keys, so a merge with `--replace --keep-extra-keys` still overwrites a key that both sources have, and expired commits are not compared.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
