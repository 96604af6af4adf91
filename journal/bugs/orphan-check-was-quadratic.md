# The orphan check of an attachment was quadratic

**Name:** `stores10-3`. **Found by** a tester of the fixes for the stores. No release has it for a valid key: [the check of validated keys](validated-foreign-key-had-orphans.md) exposed it.

**Symptom.** With a foreign key `(tenant, char(12))` and 200,000 rows in each table, `table attach --alter` held its locks for over two minutes.

**Cause.** No index serves the cast of a `char(n)` to `text`. The planner expected few children, and chose a nested loop that read a whole tenant for each.

**Fix.** The check disables nested loops, so it uses a hash join.

**Test.** `AlterationsTest.orphanCheckOfAKeyWithACharColumnIsLinear` counts the rows that PostgreSQL reads.

**Cost.** Each key's check reads its whole parent table, even for a few children.
