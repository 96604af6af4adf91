# A stall of writes let a copy take the lease

`transfer6-1`, found by a tester of transfers and copies.

**Symptom.** A copy started while MongoDB answered reads and blocked writes. It took the lease, and running nodes halted.

**Cause.** The renewals waited, so the records looked expired, and the takeover compared only the record of the generation.

**Fix.** A copy no longer takes over at all. A process that may do so rewrites the generation's record unchanged before each read, and begins the timeout again if that takes over 1 s. It compares all records after that write.

**Rejected.** A record of its own for that write: a node of 0.6.0 would take its changes for renewals, and wait for ever.

**Tests.** `NodeLeaseTest.silenceDuringAStallOfWritesIsNoExpiry`.

**Cost.** After a reboot of all nodes, a database whose every write takes over 1 s is not taken over until it is faster.
