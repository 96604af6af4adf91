# An attachment's plan accepted what the catalog refuses

A lead of a tester of the PostgreSQL connector.

**Symptom.** `table attach --dry-run` listed a table with an invalid name, or with over 16 constraints, as attachable.

**Cause.** Only the catalog has those limits, and the plan built none.

**Fix.** The planner adds each table and its indexes to an empty catalog.

**Tests.** `AlterationsTest.planRefusesWhatTheCatalogCannotHold`.
