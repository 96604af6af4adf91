# A node that could not reach its database did not hand over

`databases-2` and `databases-3`, found by a tester of the databases.

**Symptom.** With one node cut off from PostgreSQL and another from MongoDB, their shards were down in turn for about 25 s. A node that led all shards of a database never handed over.

**Cause.** A handover required that no node of any role declined leadership, which a full node also does, and that all other leaders of the database served. Only leaders call a database,
so there was no evidence when no other node led.

**Fix.** While a leader reports a failure, each replica of its shard probes the database, and lists it in its heartbeat if it answers. A node whose own probe fails hands over if one such replica
can lead. Databases are compared by position, since their URLs can differ between nodes. A document shard that only waits for a slow call, while its node's probe succeeds, keeps its leader.
Handing over without evidence was rejected: the outage of one database would have moved the shards of all others every 20 s.

**Tests.** `DatabaseReachabilityTest`, `DatabaseHandoverTest`.

**Cost.** Two reads a second for each node and failing database, a thread for each PostgreSQL server, and a list in each heartbeat.
