# `status` came from a removed node that had restarted

Entries: `tools4-4` and `recheck4-links-2`, remainders of [the removed node's view](status-came-from-a-removed-node.md). Found by a tester of the operator's tools, and one of the fix. Fixed.

**Symptom.** Under TLS, `status` through that node reported a total outage of a healthy cluster, and `cluster wait` timed out.

**Cause.** The client asked the members only after the removed node's warning. A restarted node does not know of its removal, since the members refuse it.

**Fix.** If a status has no leader and an unreachable node, the client asks the other addresses. It takes an answer that has a leader and omits all the reachable ones.
An isolated member's own status stays, because it says why the member waits.

**Test.** `ConnectivityTest.statusWithoutLeadersIsReplacedOnlyIfAMemberOmitsItsNode` and `statusOfRemovedNodesThatReachEachOtherIsReplaced`.

**What failed.** Asking only for a node that reaches no other: two removed nodes reach each other.

**Cost.** A status without any leader takes up to 2 s longer.

**Limit.** An emptied removed node knows no members beyond its `cluster.yaml`, and `inspect` asks only its own node.
