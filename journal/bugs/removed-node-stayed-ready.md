# Without TLS, `/ready` of a removed node stayed 200

Entry: `user6-8`. Found by a tester in the role of a new user.

**Symptom.** A load balancer kept a removed node, and `local start` counted it as serving.

**Cause.** Readiness took any node with a history id for a member, and knew of a removal only while the node heard no metadata leader.

**Fix.** `ServedHistory` says whether the metadata or a peer shows the node as removed. `/ready` is then 503 with `"removed": true`, on which `local start` retires the node.

**Tests.** `ClusterRemovalTest.removedNodeIsNotReadyWithoutTls`.

**Cost.** None.
