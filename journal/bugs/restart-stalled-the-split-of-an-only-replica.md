# A restart stalled the split of an only replica

Found by the simulator: seed 760002636 at `f24a0ca8`. It was not run on 0.6.0 or on real processes.

**Symptom.** With one replica, a node restarted just after it had created the child of a split. The child stayed at term 0, "waiting for nodes [] to confirm that this disk has lost nothing", and the split stayed pending through later restarts. Nothing was lost: the parent had not sealed, and served all its keys. The seed's unmounted volume had no part in it.

**Cause.** The log had the child, but not the end of its first probe. So the child started before the node's metadata was current, and counted as lost (R21). That is evaluated again with each reply to a probe, and an only voter gets none. Three replicas were not affected.

**Fix.** An empty replica without other voters evaluates its probe at each tick. That also covers a restart during the founding of a shard, which was not run.

**Test.** `SplitFaultTest.splitResumesAfterACrashDuringTheCreationOfTheChild`, for each role. The seed passes with the fix.

**Cost.** None.
