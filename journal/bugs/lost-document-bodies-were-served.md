# Documents with a lost body were served and backed up

`tools-7`, reproduced by a tester of the operator's tools.

- **Symptom.** Release 0.2.0 copied a replica without the start of 20 body records. After the upgrade that replica answered with only the later appends, and a backup exited with 0 although none of the 20 was intact.
- **Cause.** The remaining edits were replayed on an absent body, and nothing compared the result with the head.
- **Fix.** Every replay is compared with the head's size. A transaction gets RETRY with the document's name, and the leader copies the shard from a peer. It does so once for each start and only while all peers are caught up, because they may be damaged too. A view lists documents by their heads, so a backup fails on a missing record as well. A lost body is never rewritten, which would replace the intact copies.
- **Tests.** `LostBodyTest` and `BodyRewriteTest.lostBodyIsNeverRewritten`.
- **Cost.** A view scans the heads of each page and copies its records once more. The effect on speed was not measured.
- **Limits.** A body that an earlier release rewrote or backed up after the loss matches its head. A follower's damage shows only once it leads.
- **No test shows the undetected loss.** Those backups hold bodies without heads, so one that lacks a body is also a valid backup of a cluster without that document. A rewritten body and its head are likewise
  those of a shorter document. A test that expects an error for such data would expect it for intact data too.

The first version of the fix added its flag to `Document`'s encoding, which the logs of MongoDB shards store too. Nodes with unflushed changes of an earlier release then halted
at their start. `CrashCompatibilityTest.clusterOnMongodbMigratesFromEitherWriteMode` showed it, and only the peer message has the flag now.
