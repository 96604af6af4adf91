# A later literal default was not recorded

**Name:** `stores10-2`. **Found by** a tester of the fixes for the stores. No release has it.

**Symptom.** An enum column's default was dropped, and later set to a literal. A restored copy wrote null in its place.

**Cause.** [The update of such defaults](restored-default-kept-a-renamed-label.md) covered only columns that had a recorded one.

**Fix.** It covers each column that is held as text and has a computed default, if the catalog has room. So a table that 0.6.0 attached gets its literal defaults after the finalization.

**Test.** `TextHeldEqualityTest.literalDefaultIsRecordedAfterADroppedOrComputedOne`.

**Cost.** None. The first default of a column is recorded one poll after it is found.
