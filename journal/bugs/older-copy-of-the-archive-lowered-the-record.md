# An older copy of the archive made the original diverge

`repairs7-3`, found by a tester of the fixes. The fix of `archive6-9` had caused it, so no release had it.

**Symptom.** A cluster used an older copy of its archive for a while, rebooted and returned to the original. That was `diverged`, and transactions were refused, although nothing was lost.

**Cause.** Both locations have one id. The copy's lower point numbers overwrote the metadata shard's record, so the original's last point looked foreign.

**Fix.** The recorded number never falls. It can then also cover a point that a copy of the cluster wrote to the older location; if the logs cannot compare that either, the archive gets a gap and no divergence.

**Test.** `ArchiveTest.archiveResumesAfterAnOlderCopyOfItWasUsed`.

**Cost.** None.
