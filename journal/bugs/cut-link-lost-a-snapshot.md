# One cut link made a read report an intact snapshot as lost

**Name:** `core9-3`. **Found by** a tester of the core. Release 0.6.0 has it too. It is open.

**Symptom.** One coordinator node could not reach the node with a shard's view. Reads through it got SNAPSHOT_LOST, while the other coordinator nodes served the snapshot.

**Cause.** A cut between a coordinator node and a store node is bypassed by moving leaders, but a view stays on its node.

**Not tried.** Relaying such links too would put transactions on the relay while the leaders move. Relaying only the calls of views needs routes for each kind of message.

**Test.** `SnapshotTest.isReadThroughANodeThatIsCutFromOneView` is expected to fail.
