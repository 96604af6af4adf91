# A repaired log lost its term gaps

`history7-1`, found by a tester of client histories.

**Symptom.** The coordinator and row nodes resumed on old images while the document nodes were down. Two of them then repaired a damaged log. When the document nodes returned, only the third replica stopped, and reads returned half a transaction.

**Cause.** The gaps are in the hard state, which a repair discards with the log. The replica catches up from its checkpoint by appends, and the leader sent its gaps only with a snapshot.

**Fix.** None yet.

**Tests.** `LastCopyTest.replicasThatRepairedTheirLogsAlsoStopOnceAnotherShardReturns` is expected to fail.
