# A dry run had `pg_catalog` as its current schema

`clients7-5`, found by a tester of the clients and connectors.

**Symptom.** `DEFAULT current_schema()` stored `pg_catalog`.

**Cause.** The dry run's search path named that schema first.

**Fix.** It names only the table's schema. PostgreSQL still searches `pg_catalog` first.

**Tests.** `UserCodeTest.currentSchemaIsThatOfTheTable`.
