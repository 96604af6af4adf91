# The dashboard hides a database outage

Entry: `dashboard-5`. Found by a tester of the dashboard. Open, with no attempt at a fix.

**Symptom.** With the databases stopped, every shard seems healthy. A database vanishes while its shards have no leader, and its lag restarts from zero with the nodes.

**Test.** `DashboardDataTest.databaseStaysListedWhileItsShardsHaveNoLeader` and `flushLagSurvivesARestartOfTheRowNodes`, expected to fail. The header's text has none.
