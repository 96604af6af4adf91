# The refusal of one table hid another's violated constraint

**Name:** `clients10-4`. **Found by** a tester of the clients and connectors. No release has it.

**Symptom.** `table attach --all` accepted a table with a duplicate and refused one without a primary key. It named only the refusal.

**Cause.** [The check of all constraints](bulk-acceptance-awaited-a-later-table.md) followed the last table, and a refusal skipped it.

**Fix.** The command checks the constraints of the attached tables before it reports its refusals, and names a violation first.

**Tests.** In `ReattachedConstraintTest`: `violationIsNamedBesideTheRefusalOfAnotherTable`, and `refusalOfAStoppedTableIsReportedWhileAConstraintIsPending`, which passed before too.

**Cost.** The refusals arrive only after the check. The reply keeps their code, `MALFORMED`.
