# A vouch for a removed node succeeded

A lead without an entry, confirmed by a developer.

**Symptom.** `cluster vouch` for a removed node that still ran printed "Vouched for the disk" and exited with 0.

**Cause.** Removed nodes stay in the list of members, and the vouch did not check the state.

**Fix.** `MemberChanges.getCurrentMember` refuses the request as INVALID.

**Test.** `ClusterRemovalTest.removalThroughTheRemovedNodeReturnsUnderTls`.

**Cost.** None.
