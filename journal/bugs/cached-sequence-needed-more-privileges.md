# A cached sequence needed more privileges

`operator8-8`, found by a tester of the upgrade.

**Symptom.** After the finalization, 54 of 100 `next-values` calls failed on a sequence with `CACHE 20` on which the role had only `USAGE`.

**Cause.** A session's cached values were behind the logged one, which was taken for a sequence that must be moved.

**Fix.** A role that cannot move the sequence first discards its cache and draws again.

**Test.** `SequenceTest.cachedValuesBehindTheLoggedOneNeedOnlyTheUsagePrivilege`.
