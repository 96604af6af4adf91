# A stopped node refused a reused address

`core6-11`, found by a tester of the core.

**Symptom.** A node that was stopped while a new node took a removed one's address did not start with the current `cluster.yaml`.

**Cause.** It compared every entry with its stored metadata, in which that node was still a member.

**Fix.** It accepts a peer's changed entry if the file gives the stored address to a node that the metadata lacks. Its own address is always checked.

**Tests.** `ChangedAddressTest.nodeStartsAfterAPeerHasLeftItsAddressToANewNode`.

**Cost.** None.
