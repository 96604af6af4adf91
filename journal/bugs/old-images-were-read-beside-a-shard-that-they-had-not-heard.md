# Old images were read beside a shard that they had not heard

The remainder of [`history6-1`](old-images-that-started-first-served-half-a-transaction.md), reproduced in the simulator.

**Symptom.** The row nodes rebooted on old images and could not reach the document nodes. The coordinator shard of the lost transaction was down. Another one reached both groups, and read the new document with the old row.

**Cause.** A shard with term gaps decided by the node that asked. That node had recorded nothing, but the transaction's other participant had.

**Fix.** Its replies list the shards whose majority has not answered it, and the coordinator refuses an attempt that uses one of them too.

**Test.** `LateAnswerTest.oldImagesServeNoHalfTransactionWhileTheyReachNeitherTheOtherVoterNorItsCoordinator`.

**Cost.** After a reboot of all of a shard's nodes, a transaction on it and on a shard that it cannot reach gets UNAVAILABLE. It needs cluster version 7.

**What remains.** The other voter may answer while it holds only the prepare, and get the commit later from a coordinator shard that the old replicas cannot reach. `oldImagesServeNoHalfTransactionWhoseCommitReachesTheOtherVoterLater` is expected to fail. Awaiting every coordinator shard would stop all transactions of several shards while one is down. The voter would have to know the gaps of every other shard durably, and compare each commit with them; that was not tried.
