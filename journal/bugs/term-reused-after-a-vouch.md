# A replica that returned after a vouch lost commits made after it

**Names:** `core-1` and `recheck-core-1`. **Found by** a tester of the core, and by the tester of the first fix.

**Symptom.** n3 and n5 committed while n4 was down. Then n5 became unreachable, and n3 started with an empty disk and was vouched for.
After n5 returned, it counted as current and led again. Of 112 commits after the vouch, 3 were lost and 19 half applied in `core-1`,
and 5 and 16 in `recheck-core-1`. In another run two shards stayed unavailable, because the other nodes knew a higher term than their leaders'.

**Causes.**

1. A follower skipped entries up to its commit index without comparing their terms.
2. [Comparing them](vouch-for-a-moved-directory.md) was not enough. A vouch continued from the highest term of the peers that answered,
   so the silent voter had other entries with the same terms and indexes.
3. A follower acknowledged its commit index after a heartbeat that matched only an earlier entry. In a test, a leader thus committed 9 commands that only it had.

**Fix.** A vouch that ends a probe skips a random number of terms: 2,048 to 4,095, or 32,768 to 65,535 for an empty replica. It counts from the
highest term that the answering peers or the node that took the request know. An acknowledgement names its entry's term, and the leader checks it.

**What failed.** Skipping from the peers' terms alone left shards unavailable after a repeated loss of all their disks, so the vouch carries its sender's terms.
A step of 2^20 was rejected, because a lock token has 24 bits for the term.
Raising a term's high bits to the time in seconds made the test of the remainder below pass. It was undone, because a MongoDB fence
has [25 bits for the term](vouches-exhausted-the-terms.md).

**A voter that is further ahead than the step.** After an earlier vouch that no running node knew, the returning voter had the higher term, and was elected.
Its copy of the metadata had the higher epoch too. On three processes, a table created after the second vouch was UNKNOWN_TABLE.
The first leader after a vouch now logs a configuration with the incarnations that it knows. The highest is the log's
[generation](../../docs/internals/old-disks.md#copied-directories-and-host-moves), which orders the two histories without using terms. An epoch of the metadata begins with its time.

**Tests.** `DivergenceTest.commitsAfterAVouchSurviveTermsThatOnlyTheSilentVoterKnows`, `commitIndexOfADivergedReplicaAcknowledgesNoEntryOfTheLeader` and
`commitsAfterASecondWrongVouchSurviveTheHigherTermOfTheFirst`, `SelfHealingTest.eachVouchContinuesAboveTheTermsThatTheGatewayKnows`, and
`DiscardedMetadataTest.collectionCreatedAfterASecondVouchSurvivesTheEpochOfTheFirst`.

**What remains.** Only clocks order two vouches that no running node connects. The first can still win if the clocks put the second less than 8 s after it, or before it. In the test, the two other replicas then stop.
`DivergenceTest.commitsAfterASecondWrongVouchSurviveAClockThatIsSetBack` was expected to fail.

**Cost.** One varint in each acknowledgement, append, snapshot chunk and vote request. A vouch for a probing replica forces an election. A shard's 2^24 terms suffice for about 4,000 vouches,
or 250 for empty replicas, at the largest steps. A returning voter whose discarded history has a vouch stays stopped until it gets an empty directory. No stored format changed.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
