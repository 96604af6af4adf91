# The dashboard hides a database outage

Entry: `dashboard-5`. Found by a tester of the dashboard. Fixed.

**Symptom.** With the databases stopped, every shard seems healthy. A database vanishes while its shards have no leader, and its lag restarts from zero with the nodes.

**Cause.** The JSON status lacked each shard's database state. Only live leaders reported a database, and a leader dated inherited writes from its own start, in the document store too.

**Fix.** The page marks and counts the shards that cannot use their database. Each node keeps the last report of every shard, and lists a database without a current one as unknown. A node that has never had a report lists it as `row database` or `document database`. `OldestWriteTime` stores the time of a shard's oldest unflushed write for the next leader.

**Test.** `DashboardDataTest.databaseStaysListedWhileItsShardsHaveNoLeader`, `nodeThatStartsWithoutRowLeadersListsTheRowDatabase`, `flushLagSurvivesARestartOfTheRowNodes` and `flushLagSurvivesARestartOfTheDocumentNodes`; "a database outage marks its shards" in `dashboard.test.js`, on an edited status.

**Cost.** A new record of 9 bytes for each shard with an external database, which earlier releases do not read. It changes at most twice for each flush of rows, or each 250 ms of document writes. All inherited writes get the age of the oldest, which includes the clock offset between the two leaders.
