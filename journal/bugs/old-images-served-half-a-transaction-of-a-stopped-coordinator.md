# Old images served half a transaction while its coordinator shard was down

`core8-1`, found by a tester of the core after a lead of a tester of client histories.

**Symptom.** The nodes of one of two coordinator shards stopped, and the row nodes rebooted on images that lacked its last transaction. A read through the other coordinator shard returned the new document with the old row, although the document nodes were up.

**Cause.** Only the coordinator shard recorded the participants' positions.

**Fix.** A `Commit` also carries the positions of its commits' other voters, which the participant logs. The shard with the other half can then contradict old images by itself. This needs cluster version 7.

**Rejected.** Awaiting every coordinator shard after a reboot would stop transactions that need no unreachable shard.

**Test.** `LateAnswerTest.oldImagesServeNoHalfTransactionWhileItsCoordinatorShardIsDown`.

**Cost.** Each `Commit` message, and the participant's next Raft entry, grow by three varints for each other shard that voted in one of the message's commits. The effect on throughput was not measured. A commit that a new coordinator leader inherits is sent without these positions, since that leader has not yet read its predecessors' records.
