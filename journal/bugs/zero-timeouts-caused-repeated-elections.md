# Zero timeouts caused repeated elections

**Name:** `recheck-links-4`, the remainder of [`leads-8`](settings-that-cannot-work.md). **Found by** a tester of the fixes.

**Symptom.** Ten shards on healthy nodes had up to 94 elections with `dead_node_timeout: 0s`, and up to 1,098 with `heartbeat_interval` and `election_timeout` at `0ms`.
With `snapshot_memory: 0B` the first snapshot was refused although none was open.

**Cause.** The timeouts had no minimum. The view that a node opens once to warm up its code counted against the same snapshot's other shards.

**Fix.** The minimums are 500ms, 5ms and 100ms. An `election_timeout` of 50ms still gave 28 elections. The warm-up view is not charged.

**Test.** `SettingRangeTest`.

**Cost.** A file with a lower value must be corrected before the upgrade.
