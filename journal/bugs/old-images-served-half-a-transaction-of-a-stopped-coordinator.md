# Old images served half a transaction while its coordinator shard was down

`core8-1`, found by a tester of the core after a lead of a tester of client histories.

**Symptom.** The nodes of one of two coordinator shards stopped, and the row nodes rebooted on images that lacked its last transaction. A read through the other coordinator shard returned the new document with the old row, although the document nodes were up.

**Cause.** Only the coordinator shard recorded the participants' positions.

**Fix.** A `Commit` also carries the positions of its commits' other voters, which the participant logs. The shard with the other half can then contradict old images by itself. This needs cluster version 7.

**Rejected.** Awaiting every coordinator shard after a reboot would stop transactions that need no unreachable shard.

**Test.** `LateAnswerTest.oldImagesServeNoHalfTransactionWhileItsCoordinatorShardIsDown`.

**Cost.** Each `Commit` message, and the participant's next Raft entry, grow by three varints for each other shard that voted in one of the message's commits. Three alternating runs of `CheckinCost 512 100000 100000` on four cores of a busy machine gave 19,049, 20,575 and 20,727 check-ins a second without them, and 18,914, 20,327 and 16,699 with them. A check-in allocated 13.5 KB on average without, and 13.7 KB with them. A commit that a new coordinator leader inherits is sent without these positions, since that leader has not yet read its predecessors' records.
