# `cluster remove --wait` hung when connected to the removed node

`operator-6`, found by a tester of the operator's tools.

**Symptom.** Under TLS the removal completed, while the command kept reporting that no shard had a leader.

**Cause.** The members refuse a removed node's certificate at once, so its view stops, and the command polled only that view.

**Fix.** `RemovalObserver` asks the remaining coordinators once the answering node reaches no remaining member. `status` on the removed node itself still shows its own, isolated view.

**Test.** `ClusterRemovalTest`.
