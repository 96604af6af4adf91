# Removed nodes on old images formed a rival cluster

**Names:** `tools-9`, and entry 12 of the earlier issues. **Found by** a tester of the operator's tools.

**Symptom.** Three founders were replaced and removed, and then started from earlier disk images. They served a balance of 0 instead of 25,
and acknowledged a commit that the members never had, whether the members ran or not.

**Cause.** The images answered each other's probes. Nothing made them ask any other node, and no member contacted a removed one.
The founding request of `init` had a similar effect: for an hour, each copy of the directory could found another cluster.

**Fix.**

- A probe [also waits](../../docs/internals/old-disks.md#restart-epochs) for the nodes to which the shard could have moved.
- Members keep dialing removed nodes, and a rebooted cluster listens for 2 s. A node that hears of its removal stops its replicas,
  and an empty one neither joins nor founds.
- Members ignore the heartbeats of removed nodes, whose metadata version can be the higher one.
- The request of `init` records the inode number and birth time of the directory's lock file, which no copy preserves.

**What failed.** Letting every rebooted node listen for 2 s delayed the restart of all coordinators, which `PartialFailureTest` showed.
The answer of a peer that has run for that long now suffices.

**Tests.** The `removedFounders` tests of `OutdatedDirectoryTest`, and `InitFoundingTest`.

**What remains, and why.** Let the images include their old `cluster.yaml`, and let no member be reachable. Compare a second history, in which
the cluster stopped when the images were taken, and nothing else happened. The founders read the same bytes and receive the same messages in both,
so they act alike. The second history is an ordinary reboot, after which they must serve. They therefore serve in the first, until a member reaches them.
`OutdatedDirectoryTest.removedFoundersWithTheirOldFileServeNothingWhileTheMembersAreStopped` was expected to fail.
The same argument covers block-level images that hold an unused founding request.

**Cost.** A reboot of all nodes takes 2 s longer. Without a metadata leader, a rebooted replica waits for a vouch while two nodes of its role are silent,
even if they hold no replica of its shard. Retired addresses are dialed for ever, about twice a second by each of three nodes.

**Later.** The tests above that no longer exist [were replaced or deleted](../cluster-recover.md#replaced-tests-and-scripts), and none is expected to fail.
