# A reused column name matched another request's outcome

**Name:** `repairs8-2`. **Found by** a tester of the fixes. [The comparison under former definitions](resend-after-a-drop-or-rename-conflicted.md) caused it, and no release had it.

**Symptom.** `count` was renamed to `old_count`, and a new `count` was added. An add to `count` under the id of a later add to `old_count` got COMMITTED, and did not run.

**Cause.** Under the definition before the rename, the second request has the fingerprint of the first. An outcome does not say under which definition it was decided.

**Fix.** No request is compared under a definition, or an older one, with a column that was later renamed and whose name was reused. The catalog keeps former definitions without a gap, so that no rename is missed.

**Not chosen.** A catalog version in each outcome would cost every commit, and earlier outcomes have none.

**Test.** `UncomparableResendTest.requestThatNamesTheSuccessorOfARenamedColumnIsAConflict`.

**Cost.** A true resend from before such a rename gets ID_CONFLICT with the `outcome`, as in 0.6.0.
