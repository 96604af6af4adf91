# Expression results lost their BSON type

`values7-1` and `values7-2`, found by a tester of the fix for wrapped operands.

**Symptom.** A copy of a `$numberDecimal` was stored as a double. `math.greatest` of a `$date` and a later time stored a string, which then compared as text.

**Cause.** That fix found a result's wrapper by the operand's identity, and the evaluator's range check creates a new decimal. Its test showed this, and its expectation was wrongly changed instead. A computed timestamp had no wrapper at all.

**Fix.** A decimal or timestamp that equals an operand gets that operand's wrapper. Any other is a `$numberDecimal` or a `$date` if the expression has read one. The test has its original expectation again.

**Tests.** `RuleWriteTest.wrappedNumberOrDateIsAScalarWhoseCopyKeepsItsType`.

**Cost.** A decimal that MongoDB reads back without a wrapper, such as 12.50, still gives a result that is stored by its spelling.
