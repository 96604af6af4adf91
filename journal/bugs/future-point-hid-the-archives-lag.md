# A point in the future hid the archive's lag, and later points

`archive6-5`, found by a tester of the archive.

**Symptom.** After the clock had been a day ahead for 6 s, an unreachable store was `current` with a lag of 0, and `--time` restored the point from before the jump. No base was due and no point expired either.

**Cause.** Each point was dated at least 1 ms after its predecessor, and the lag was the clock less that time.

**Fix.** The lag is monotonic time. From cluster version 7 a point has its real time, and a step back starts a new run of ascending times. The search looks in each run, and refuses a time that
fits several; `restore --point` then chooses. Chain ids ascend by themselves, bases are due by the real clock, and pruning also goes by the count of points.

An archive of 0.6.0 with a point in the future is `behind` until the upgrade is finalized, and then starts a new run. The real times of its raised points were never stored, so `--time` refuses them.

**Tests.** `ArchiveTest.pointsFollowTheClocksAfterAnErrorOfAll`, `archiveWithAPointInTheFutureIsBehindUntilTheUpgradeIsFinalized`, `lagGrowsWhileTheLatestPointIsInTheFuture`, `retentionPassesPointsOfTheFuture`; `PointSearchTest`.

**Cost.** A point's catalog has format 2, which 0.6.0 refuses. A cut up to 1 s before the latest point's time gives no point.
