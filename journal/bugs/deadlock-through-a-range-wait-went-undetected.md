# A deadlock through a wait for a scanned range went undetected

Entry: `core7-2`. Found by a tester of the core, in a random load with range scans. 0.3.0 has it too.

**Symptom.** A scans a range. W's first step writes a key in it, and waits. B locks another key, and then scans the range, behind W. A then needs B's key.
Nobody got DEADLOCK, and all three waited until W's timeout.

**Cause.** A shard reports a wait only if the waiter holds a lock or uses another shard, since no other can be in a cycle.
But a later scan grants its range to the writers that wait for an earlier one, so W became a holder after that test.

**Fix.** A wait for a scanned range is always reported. That grant is the only one to a waiting owner that holds nothing.

**Test.** `RangeWaitDeadlockTest`.

**Cost.** More reports while writers wait for scans. It was not measured.
