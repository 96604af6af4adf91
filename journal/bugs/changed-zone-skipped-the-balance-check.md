# A changed zone skipped the check of the zones' balance

A lead of a tester of client histories. It was shown by a unit test.

**Symptom.** `cluster add` with another zone for a member turned 2 + 2 + 1 nodes into 3 + 1 + 1 without a word. One zone then held three of five replicas.

**Cause.** Only drains and removals called `requireZoneBalance`.

**Fix.** A change of a zone is refused on the same condition.

**Test.** `PlacementTest.changeOfAZoneThatWouldGiveOneAMajorityIsRefused`.

**Cost.** `status` reports the node's differing zone until another zone has enough nodes.
