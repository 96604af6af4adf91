# Expressions took MongoDB's small longs, decimals and dates for objects

`mongodb6-7`, found by a tester of MongoDB.

**Symptom.** `document.balance >= 10` aborted with `TYPE_MISMATCH` for the decimal 12.34.

**Cause.** Such values are read back in wrappers, and `DocumentScope` made every object a structure.

**Fix.** `WrappedOperands` reads finite numbers and dates as scalars, in both stores, as indexes do. A result that is such an operand itself keeps its wrapper, so a copy keeps its BSON type.

**Tests.** `RuleWriteTest.wrappedNumberOrDateIsAScalarWhoseCopyKeepsItsType`.

**Cost.** `size` no longer applies to these wrappers. The first version of this fix [lost BSON types](expression-results-lost-their-bson-type.md).
