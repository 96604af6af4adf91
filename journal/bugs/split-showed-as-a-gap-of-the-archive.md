# A split showed as a gap of the archive

A lead of a tester of the archive, reproduced in the simulator.

**Symptom.** A shard was split while the store refused writes, and the metadata shard's leader then restarted. The archive's status said `gap`, although no entry was missing.

**Cause.** A new writer counted the child as a shard without a base until it had started the child's chain, which follows the confirmation of all other chains.

**Fix.** A child whose chain will start at its split is not counted. A gap of its parent still is.

**Test.** `ArchiveTest.splitDuringAnOutageOfTheStoreIsNoGapAfterARestart`.

**Cost.** None.
