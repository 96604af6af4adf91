# A repaired log lost its term gaps

`history7-1`, found by a tester of client histories.

**Symptom.** The coordinator and row nodes resumed on old images while the document nodes were down. Two of them then repaired a damaged log. When the document nodes returned, only the third replica stopped, and reads returned half a transaction.

**Cause.** The gaps are in the hard state, which a repair discards with the log. The replica catches up from its checkpoint by appends, and the leader sent its gaps only with a snapshot.

**Fix.** The leader also sends its gaps with each append to a peer that has acknowledged no entry since its start.

**Tests.** `LastCopyTest.replicasThatRepairedTheirLogsAlsoStopOnceAnotherShardReturns`.

**Cost.** Each such append is longer while the leader has gaps. The gaps are still not part of the checkpoint, so a replica that repairs its log depends on a leader that has them.
