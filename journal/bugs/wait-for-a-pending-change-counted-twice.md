# The wait for a pending schema change was counted twice

Entry: known bug 40. Found by a developer, by reading.

**Symptom.** With the feed on, a write waits until a change of its table is in the feed. If another catalog version arrived meanwhile,
the write was refused early: after 240 ms of a timeout of 400 ms in the simulator.

**Cause.** Binding again subtracts the wait from the timeout, and `CallRunner.restartWithNextCatalog` compared the whole wait with that remainder.

**Fix.** It compares the remainder with the time since the last binding. There is no cost.

**Test.** `FeedTest.writeWaitsItsWholeTimeoutForAPendingChangeWhileAnotherArrives`.
