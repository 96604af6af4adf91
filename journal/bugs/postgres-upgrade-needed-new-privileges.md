# A PostgreSQL role needed new privileges after the upgrade from 0.3.0

`recheck-postgres-1` and `recheck-postgres-7`, found by a tester of the PostgreSQL fixes. Both were regressions, and neither was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A role with only grants on another's `twofold_internal` did not start, or could not drop tables | The [record of a rehearsed drop](released-table-dropped-on-a-standby.md) had a new table, which such a role could neither create nor use | `TableIdSet` stores such records in the existing table `fences` | `PostgresDatabaseTest.roleWithOnlyGrantsOnTheInternalSchemaDropsATable` |
| Without `EXECUTE` on `pg_control_system()`, every row shard stopped | Each inspection called it to [recognize a restore](guard-versions-after-administration.md) | A session calls it once, if it may. Server identifiers are compared only if both are known | `ForeignChangesTest.privilegeOnTheSystemIdentifierNeitherStopsTablesNorAcceptsAnUnguardedUpdate` |

**Rejected.** Copying the grants to a new table, which still needs `CREATE` on the schema.
Treating a missing identifier as a different one: a revocation would look like a restore, which accepts every enabled guard.

**Cost.** Two more statements for each new session. Without the privilege, a restore that repeats both a transaction id and an OID is not recognized, and its tables may need `table attach`.
