# A renamed type was reported as a missing column

A lead of a tester of the clients and connectors.

**Symptom.** After `ALTER TYPE ... RENAME TO`, `table attach` said "column s is missing or is no string".

**Cause.** One message covered a missing column and every difference of its type.

**Fix.** For a column that is held as text, the refusal names both types. The manual says how to rename one.

**Test.** `IndexSortTypeTest.refusalNamesBothNamesOfARenamedType`.

**Cost.** None.
