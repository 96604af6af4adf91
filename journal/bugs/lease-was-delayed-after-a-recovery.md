# A lease was delayed for 19 s after a recovery

Found by the simulator: seed 810004461 at `8cf21139`. It is open, and was not run on real processes.

**Symptom.** After a reboot of all nodes, the expulsion of six and a brief failure of the row database, its shard answered RETRY until 19 s after the last fault. The manual gives 15 s. With a longer limit the same run ends without a violation.

**Cause.** Not established. The simulator did not count the wait as the one that a failed call extends.

**Test.** None has been written. The seed shows it.
