# Members without their volumes confirmed old images

A lead of a tester of the fixes of repairs, reproduced in the simulator.

**Symptom.** A shard resumed on old images. The other nodes returned first on empty directories and then on their own, and a read showed half a transaction.

**Cause.** In the fix of `history6-1`, an answer without positions counted like any other, so the gaps were dropped.

**Fix.** An answer names the shards whose replica is not empty. Only those count toward a majority. A member that lacks one is asked again, and after its restart it is not served before its next answer.

**Tests.** `LastCopyTest.membersThatFirstReturnWithoutTheirVolumesConfirmNothing`.

**Cost.** The answer is longer. While gaps are stored, a node that copies a shard reads its logs about once a second.
