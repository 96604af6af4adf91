# An attachment was refused for a function that its trigger does not call

`tables7-4`, found by a tester of the fixes for tables.

**Symptom.** A table with a function `total(orders)` was refused, because its trigger read the column `subtotal`.

**Cause.** The [refusal of such calls](missing-object-in-a-trigger-got-retry-for-ever.md) searched for the name as a substring.

**Fix.** It needs a call of that name with `NEW` or `OLD` as an argument. A call that it misses aborts the write with PostgreSQL's message.

**Tests.** `UserCodeTest.functionOfTheRowTypeThatNoTriggerCallsPreventsNoAttachment`.
