# A stricter domain went unnoticed

`postgres6-17`, found by a tester of the PostgreSQL connector.

**Symptom.** After `ALTER DOMAIN ... SET NOT NULL` on a base domain, a null committed and failed every flush.

**Cause.** The version of a table's definition had only the constraints of each column's own type.

**Fix.** It has the rows of `pg_type` and `pg_constraint` for every type within a column's, by the expression that the inspection uses.

**Tests.** `RejectedFlushTest.stricterBaseDomainStopsTheWrites`.
