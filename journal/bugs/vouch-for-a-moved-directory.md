# A vouch for a moved directory lost commits when the original returned

**Name:** `storage-5`. **Found by** a tester of storage. A reviewer found the silent divergence by reading.

**Symptom.** With n2 down, n0 moved to another host and was vouched for. n0 and n1 committed a deposit. Then n0 started from its
original directory, formed a quorum with n2, and the deposit was gone. Nothing reported it.

**Cause.** R22 needs every voter to know a new incarnation, and a vouch adopts one that the silent voter does not know. The original's
witness still waives its probe. Also, a follower skipped entries up to its commit index without comparing their terms.

**What cannot be fixed.** The original n0 and n2 have the same disks, witnesses and messages as in a run in which both only restarted
and n1 died, and that run must serve. Only the copy and n1 learn of the move, and neither takes part. A second reading tried three ways around this:

- Revoking the witness at a clean stop misses a move after a kill, and makes a plain restart need a vouch.
- An expiring witness makes safety depend on clocks.
- Requiring n2 to have heard a leader since n0 stopped fails, since n2 may have been cut off just after that.

**Fix.** The hard state (format 3) records a digest of the machine id, host name, user and `witness_directory` at each recovery, and at
a start that a witness waives. A probing replica with another digest refuses a vouch unless it has `--original-destroyed`. The digest is
kept for each replica, because a node's replicas recover at different times. A follower whose committed entries conflict with an append
stops, keeps its data and reports it.

**What remains.** Commits are still lost if the original returns after `--original-destroyed`, after a move to a clone with the same four
values, or after a move of a directory that only older releases have run on. A restarted replica detects a conflict only up to its checkpoint.

**Tests.** `IncarnationTest.vouchForAMovedDirectoryRequiresThatTheOriginalIsDestroyed`,
`SelfHealingTest.vouchForAMovedDirectoryIsRefusedUntilTheOriginalIsDestroyed`, `DivergenceTest` and `HardStateTest`.
`IncarnationTest.originalThatWasDeclaredDestroyedElectsNobody` was expected to fail.

**Cost.** 8 bytes in each hard state. A renamed host, or a container with a new host name, needs the option to be vouched for.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
