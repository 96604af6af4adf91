# A running copy displaced the holders of a lower generation

`transfer6-20`, found by a tester of transfers and copies.

**Symptom.** A copy lost its own database server and reached the original's. All original nodes halted, and the copy overwrote a row.

**Cause.** A holder took any lower or equal stored generation for the loss of a failover, and wrote its own.

**Fix.** A holder renews only if no record exists, or the latest generation has its own or a peer's. Otherwise it gives the lease up and observes, as a new process does. After each new connection to PostgreSQL it polls before its next call, so a shard replays nothing into a server whose lease it has not seen.

**Rejected.** Checking only at the renewals: the copy halted, but had replayed its row within that second.

**Tests.** `NodeLeaseTest.laterGenerationFromAnotherServerDisplacesNoHolder` and `newConnectionIsNotUsedUntilItsServerHasShownTheLease`.

**On real processes.** A copy no longer takes its own server by itself, so the tester's script needs `accept-move` in the copy. With that the originals halt in 0.6.0. At `1dbd3c6e` the copy halts, and the row is unchanged.

**Cost.** One poll for each new connection. After a failover to a standby whose records predate the last reboot of all nodes, the cluster waits for the timeout.
