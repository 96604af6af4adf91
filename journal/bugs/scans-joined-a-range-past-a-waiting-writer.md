# Scans joined a common range past a waiting writer

**Name:** `core9-1`. **Found by** a tester of the core. Release 0.6.0 has it too, through the lock of the table.

**Symptom.** While 400 clients scanned in transactions of 1 to 3 s, every update of a row got LOCK_TIMEOUT.

**Cause.** Only a new range gives the waiting writers its lock. A scan that joined a common range passed them by the rule for stalled holders.

**Fix.** A scan joins a common range only if the writers that go before it hold that range. Otherwise its own range becomes a common one, which later scans join. Past 256 of those it takes the bounds of an enclosing one, or else the table's, under a new lock key.

**What failed.** Without that last rule the script still failed: its 400 ranges enclose no other, so the lock of the table was always held. Taking the table's bounds in each case let scans of one range delay all other keys, as a tester of the fix suspected.

**Tests.** `ManyScansTest.writerThatAwaitsACommonRangePrecedesTheScansThatWouldJoinIt` and `scansOfOneRangeWithWaitingWritersLockNoOtherKey`.

**Cost.** Such a scan visits the shard's attempts, as any other does. Past 512 overlapping common ranges, and before cluster version 7, the queue's ordinary rules apply.
