# An index whose column was renamed was reported as undone

**Name:** `repairs8-4`. **Found by** a tester of the fixes. No release had it.

**Symptom.** After a rename of its column, the resent addition of a unique index got CHANGE_UNDONE, although the index stayed.

**Cause.** The resend tells its own index from a replacement by the columns' names.

**Fix.** An index with the same id that had those names under a former definition is its own too. The catalog keeps those from cluster version 7 on, so a rename before the finalization still gives that reply.

**Test.** `InterruptedConstraintCheckTest.resentAdditionRecognizesOnlyItsOwnIndexAfterARename`.
