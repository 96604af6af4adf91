# The term gap of a deposed leader contained a split's seal

A lead of a tester of the core, reproduced in the simulator. No release has it.

**Symptom.** A member had been down since a reboot of all nodes, so the shards kept their term gaps. During a split, a replica without the seal was elected and deposed, and the seal then committed. At its next start that replica stopped for good, with "the shard resumed on older copies of its replicas". As a leader it would have passed its gap on.

**Cause.** A gap is stored when its entry is appended, so it may describe an entry that never commits. That is harmless for positions that a leader has committed in its own term. The seal's is the only other recorded position. The parent's later term does not hide it, since that is announced only after the decision.

**Fix.** A member's answer to the survey has only the term of a seal. `cluster recover` and an only replica still compare its index.

**What failed.** Delaying the decision until the later term is announced stopped every split. Dropping a gap with its entry comes too late, by reading: the replica compares before a leader reaches it.

**Test.** `TermGapTest.gapOfADeposedLeaderStopsNoReplicaAfterASplit`.

**Cost.** Until the parent's next term is recorded, old images from the seal's own term are detected only by their lost transactions, as without a split.
