# An empty multirange misordered its array

**Name:** `stores10-1`. **Found by** a tester of the fixes for the stores. No release has it.

**Symptom.** An index with an `int4multirange[]` listed `{"{}"}` before `{}`.

**Cause.** The [order](lookup-ordered-a-later-array-as-text.md) of an empty multirange was the byte that also ends an array's elements.

**Fix.** It has its own byte, above that one and below every range.

**Test.** `ContainerSortKeyTest.arraysOfMultirangesHaveTheOrderOfPostgres`.

**Cost.** The stored format of cluster version 7 changed.
