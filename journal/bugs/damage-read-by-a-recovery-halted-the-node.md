# Damage that a recovery read halted the node

A lead of a tester of the core, reproduced in the simulator.

**Symptom.** `cluster recover` read a damaged entry of a suspended replica, and the node halted. Its restart would then replace the logs of all its shards.

**Cause.** Only a running replica could repair its log.

**Fix.** The replica remembers the entry, and repairs it when it resumes.

**Tests.** `LastCopyTest.damageThatARecoveryReadsIsRepairedWithoutAHalt`.

**Cost.** That recovery is refused after its timeout, and must be repeated.
