# A test's `mongod` lost the reservation of its port

**Symptom.** Once in CI, `mongod` did not return after `MongoClusterTest` had killed it. The next test's cluster failed to start and leaked a node, which halted the JVM.

**Cause.** Not proven, since the failure had no log. A process reserved only its last four port ranges, and each test of that class takes one. So the server's range was free for
other forks while it was down, and a node's peer port is the first of its range, as `mongod`'s is.

**Fix.** A range stays reserved while a server listens on it. `EmbeddedCluster` closes its nodes if its start fails. Each failure to start or stop a server quotes its log.

**Test.** `PortsTest.rangeStaysReservedWhileItsServerRuns`.

**Second fix.** That left two ways to lose the port. There are 42 ranges, and each fork keeps four, so eleven forks reserve them all, and 32 cores run up to twelve. A further draw then took any range with free TCP ports, which includes that of a killed server. And a process released its own range if it drew another while the server was down.
`ServerProcess.kill` now pins the range until the next start or stop, and no draw takes a pinned range. `PortsTest.rangeOfAKilledServerIsNotFoundEvenIfAllOthersAreReserved` checks that.
The failure itself has not recurred, so its cause is still inferred. A server that is stopped cleanly and started again has no pin.
