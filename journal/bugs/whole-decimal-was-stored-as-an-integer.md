# A whole decimal result was stored as an integer

`reports6-2`, found by a tester who checked the reports of earlier bugs.

**Symptom.** `10.5 / 0.5` was stored as `21`, so the next `document.fare / 2` gave 10.

**Cause.** `DocumentScope` wrote a decimal's plain text, and an operand takes its type from its spelling.

**Fix.** A decimal whose text would be read as an `int64` gets `.0`. MongoDB stores that as a double, which is read back with its point.

**Tests.** `RuleWriteTest.wholeDecimalIsStillADecimalInTheNextExpression`.

**Cost.** Values that were stored earlier stay integers.
