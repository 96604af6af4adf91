# A split of an only replica without its checkpoints' volume never ended

Found by the simulator: seed 760002636 at `f24a0ca8`. It is open, and was not run on 0.6.0 or on real processes.

**Symptom.** With one replica, the nodes ran without their volumes of `checkpoints/`, and a coordinator shard's split was requested. All nodes then restarted with the volumes. The new shard stayed at term 0, "waiting for nodes [] to confirm that this disk has lost nothing", and the split stayed pending.

**Cause.** Not established. The new replica seems to lack the fork of its parent, and has no peer to copy from.

**Test.** None has been written. The seed replays only at that commit.
