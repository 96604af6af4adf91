# The PostgreSQL migration from 0.3.0 misread a pending drop and a change of owner

`recheck-postgres-5` and `recheck-postgres-6`, found by a tester of the PostgreSQL fixes. Neither was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A drop that a long query delayed across the upgrade only released its table | 0.3.0 wrote no [record of the rehearsal](released-table-dropped-on-a-standby.md), and the migration ended before the drop | The migration writes the record for each pending drop | `PostgresDatabaseTest.dropThatIsPendingAtTheMigrationFromFormat2DeletesItsTable` |
| `REASSIGN OWNED` during the stop for the upgrade accepted an update that had bypassed the guard | The one transaction id that 0.3.0 stored matched neither form of the current value, so the change looked like a restore | An id between the schema's creation and its last change of owner means the same system catalogs | `ForeignChangesTest.changeOfOwnershipDuringTheMigrationFromFormat2DoesNotAcceptAnUnguardedUpdate` |

**Cost.** If a database is moved during that stop, and the stored id lies in that range on the new server, its tables need `table attach`.
