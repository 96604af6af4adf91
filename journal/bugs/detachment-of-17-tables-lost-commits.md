# A detachment of 17 tables lost commits after a failover

`postgres6-9`, found by a tester of the PostgreSQL connector.

**Symptom.** A promoted standby had the start of the detachment, but not its last flush. The first table was handed back without its last commit, and its shard stopped for good.

**Cause.** The catalog kept the definitions and fences of the last 16 detached tables, even within one command.

**Fix.** Fences are never evicted. A definition is evicted only by the end of a detachment that began after its own had ended. A replay needs a database with that start, which has the rows. A table whose fences 0.6.0 has evicted keeps its guard until the database has reached those of all other detachments. The format is unchanged.

**Tests.** `DetachTableTest.standbyThatLacksTheLastFlushGetsItBeforeTheGuardIsRemoved`, with 17 other tables.

**Cost.** The catalog keeps a number for each row shard and detached table.

**A shard that 0.6.0 has stopped** resumes. If the database still records the table, the replay reads its definition there. Otherwise the table is its owner's again, whose later writes the rows could overwrite. So they go to `twofold_internal.unreplayed_rows`, in the replay's transaction.
`PostgresDatabaseTest.rowsOfATableWithAnEvictedDefinitionAreWrittenOrKeptAside` has both cases. The script, run on 0.6.0 and then restarted with this release, served again and kept the one row.
