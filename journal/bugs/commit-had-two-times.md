# One commit had two commit times

`history6-3`, found by a tester of histories.

**Symptom.** While a coordinator's clock was behind, the outcome and the feed had different times for a commit, and the outcome's was up to 10 s old.

**Cause.** Only the outcome's time was raised to the last reading of the median clock.

**Fix.** The time is raised once for both, to that reading plus the monotonic time since.

**Test.** `FeedClockJumpTest.outcomeAndEntryHaveOneTimeWhileTheLeadersClockIsBehind`.

**Cost.** None.
