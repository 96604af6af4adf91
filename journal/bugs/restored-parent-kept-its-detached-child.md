# A restored parent kept its detached child

**Name:** `transfer6-24`. **Found by** a tester of transfers.

**Symptom.** In a restored cluster, each deletion of a parent row got RETRY, because of a detached table that the cluster did not have.

**Cause.** A restore removes the detachments, but kept the parent's list of children.

**Fix.** In a catalog without any detachment of a table, the metadata shard's leader removes the links to absent tables within 5 s. That also repairs clusters which 0.6.0 restored.

**Test.** `ReattachedConstraintTest.restoredParentForgetsItsDetachedChild`.
