# A leader was deposed after its stall had ended

Found by a developer, when an unrelated change shifted the simulator's schedule.

**Symptom.** A leader that had answered slowly stalled for 420 ms. Its followers tolerated the silence, and took over just after it had resumed.
`PartialFailureTest.stallOfALeaderThatHasAnsweredSlowlyStartsNoElection` forbids that, but had passed by the phase of the stall within the report interval: it failed at 8 of 10 phases.

**Cause.** The stall and its late echoes impair the leader's links for a few intervals, and the takeover from an impaired leader was immediate.

**Fix.** The impairment must outlast the leader's longest recent delay. The test runs at ten phases.

**Failed attempt.** Keeping the peak delay from fading during a silence changed nothing, since no election timeout was involved.

**Cost.** The takeover from a slow leader starts up to 0.5 s later.
