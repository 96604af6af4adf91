# The dashboard cuts off long keys

Entry: `dashboard-6`. Found by a tester of the dashboard. Open, with no attempt at a fix.

**Symptom.** The second key of a deadlock between keys of 128 bytes cannot be read.

**Cause.** The layout: the inspection has both keys, as `DashboardDataTest.deadlockNamesBothLongKeys` shows.

**Test.** None yet.
