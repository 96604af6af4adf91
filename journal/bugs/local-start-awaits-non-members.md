# `local start` waited for nodes that were no members

`operator-5` and `leads-5`, found by a tester of the operator's tools and a tester of open leads.

**Symptom.** After a failed `local add`, `local start` failed after 180 s on a healthy cluster. After all founders were removed and their directories deleted, it failed and advised `cluster found`.

**Cause.** It started and awaited every entry of `cluster.yaml`, and took its diagnosis from the first.

**Fix.** Once any coordinator sees the cluster serve, `LocalMembership` adds each entry that is no member. One that the cluster refuses as removed is stopped, recorded in `run/`, and skipped from then on. The diagnosis prefers a node of the founded cluster.

**Test.** `LocalCommandTest.startAddsConfiguredNodesAndSkipsRemovedOnes`.
