# One fast clock and one stopped node pruned retained points

`repairs7-6`, found by a tester of the fixes. The fix of `archive6-2` had caused it, so no release had it.

**Symptom.** With the leader's clock an hour ahead and another node stopped, half of the retention's points were deleted.

**Cause.** The cutoff counted back from the point's time, which then follows the leader's clock.

**Fix.** It counts back from the lower median, less any jump of the last 10 minutes. So a short error of all clocks deletes nothing early either.

**Test.** `ArchiveTest.fastClocksExpireNoPoint`.

**Cost.** None.
