# The dashboard is green beside a stuck lock

Entry: `dashboard-2`. Found by a tester of the dashboard. Open, with no attempt at a fix.

**Symptom.** An idle transaction gives every writer with a short timeout LOCK_TIMEOUT. The header stays green, and the lock of a scan, or one among many, is not listed.

**Test.** `DashboardDataTest.lockOfAScanIsListed` and `lockThatRefusedAWriterIsListedAmongManyOthers`, expected to fail.
