# Old images were read beside a shard that they had not heard

The remainder of [`history6-1`](old-images-that-started-first-served-half-a-transaction.md), reproduced in the simulator.

**Symptom.** The row nodes rebooted on old images and could not reach the document nodes. The coordinator shard of the lost transaction was down. Another one reached both groups, and read the new document with the old row.

**Cause.** A shard with term gaps decided by the node that asked. That node had recorded nothing, but the transaction's other participant had.

**Fix.** Its replies list the shards whose majority has not answered it, and the coordinator refuses an attempt that uses one of them too.

**Test.** `LateAnswerTest.oldImagesServeNoHalfTransactionWhileTheyReachNeitherTheOtherVoterNorItsCoordinator`.

**Cost.** After a reboot of all of a shard's nodes, a transaction on it and on a shard that it cannot reach gets UNAVAILABLE. It needs cluster version 7.

**What remains.** The other voter may answer while it holds only the prepare, and get the commit later from a coordinator shard that the old replicas cannot reach. `oldImagesServeNoHalfTransactionWhoseCommitReachesTheOtherVoterLater` is expected to fail.

**Why the old shard cannot decide alone.** Take two runs in which its nodes reboot and cannot reach that coordinator shard, while the other voter holds a prepare. In one they have images from before their own prepare. In the other they have their current disks, and that prepare never arrived. Their disks and the voter's answer are the same.
So they either serve in both, or refuse in both every transaction with that voter, although it touches no unreachable shard.

**What failed.** Asking the members again every second, while some shard has not answered, made the test pass, which reads after 3 s. A read after 300 ms still showed half of the transaction.
So did a read after 3 s, if both shards had committed another transaction first: the voter then holds a position of a later term, and never records the lost one. The change was discarded.

Only the voter can tell the runs apart, when the commit arrives. It would have to store the other shard's gaps in its log before it counts as compared, and check each commit against them. That needs a new message and stored state, and was not built.

**Closed** by [the restart epoch](../restart-epoch.md), which replaces the mechanism above.
