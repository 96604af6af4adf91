# A removal that a vouch discarded stops a member

Entry: `recheck4-core-1`. Found by a tester of the fixes for vouches. It ended with the removal of `cluster vouch`.

**Symptom.** A vouch for an empty disk discarded a node's replacement. When the replacing node returned with its directory, the replaced one stopped all of its replicas, and writes got RETRY. No loss was seen.

**Cause.** `NodeIdentity.exchangeRemovedNodes` believes any peer's list of removed nodes, whatever that peer's metadata epoch.

**Test.** `DiscardedMetadataTest.discardedRemovalStopsNoMember` was expected to fail.

**Not done.** Ignoring the reports of an earlier epoch would also silence those that stop [a rival cluster on old images](removed-nodes-on-old-images-formed-a-rival.md), once an operator has vouched for one of its disks.
That would trade an outage for lost commits.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
