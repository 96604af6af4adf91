# One slow clock and one stopped node misdated the archive's points

`archive6-2`, found by a tester of the archive.

**Symptom.** With one follower's clock 10 minutes behind and the other stopped, each point was dated 1 ms after the last. `restore --time T` included deletions from 10 s after T.

**Cause.** `ArchiveDriver.correctTime` replaced the leader's time by the lower median, which counts an unreachable node as 0 and so was the slow clock.

**Fix.** The leader's clock is corrected only when it is outside both medians. For points that 0.6.0 has misdated, `--time` is refused and `--point` chooses one.

**Tests.** `ArchiveTest.oneSlowClockAndOneStoppedNodeDoNotMoveTheTimesOfPoints`, `PointSearchTest.timeAmongPointsThatASlowClockHasRaisedIsRefused`.

**Cost.** None.
