# A partition's own check without a column was attached

`clients7-2`, found by a tester of the clients and connectors.

**Symptom.** A default partition had `CHECK (false)`. A put for it committed, and failed every flush.

**Cause.** The inspection found a partition's own checks through their columns.

**Fix.** It refuses every one.

**Tests.** `RejectedFlushTest.partitionWithACheckOfNoColumnIsNotAttached`.

**Cost.** A table that 0.6.0 has attached so refuses writes until the check is dropped.
