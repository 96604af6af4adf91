# A running copy displaced the holders of a lower generation

`transfer6-20`, found by a tester of transfers and copies.

**Symptom.** A copy lost its own database server and reached the original's. All original nodes halted, and the copy overwrote a row.

**Cause.** A holder took any lower or equal stored generation for the loss of a failover, and wrote its own.

**Fix.** A holder renews only if no record exists, or the latest generation has its own or a peer's. Otherwise it gives the lease up and observes, as a new process does.

**Tests.** `NodeLeaseTest.laterGenerationFromAnotherServerDisplacesNoHolder`.

**Cost.** After a failover to a standby whose records predate the last reboot of all nodes, the cluster waits for the timeout.
