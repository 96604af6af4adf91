# A `$numberLong` became an int, and a decimal a double

Leads of a tester of the fixes for values and imports.

**Symptom.** `$numberLong` 5 plus 1 was stored as an int. `$numberDecimal` 1.0 minus `$numberDouble` 0.5 was stored as a double. A `$numberDecimal` in the test of `test ? a : b` made the result one.

**Cause.** Only decimals and dates passed their type on, from any operand that had been read. A result that equalled any wrapped operand copied that wrapper.

**Fix.** After the evaluation, `Evaluator.visitResultReferences` lists the operands that the result is computed from, and `WrappedOperands` takes their widest stored type.

**Tests.** `RuleWriteTest.wrappedNumberOrDateIsAScalarWhoseCopyKeepsItsType`, whose row for `$numberLong` 7 / 2 had asked for the plain 3, and `decimalMinusADoubleIsADecimalEvenIfItEqualsTheDouble`.

**Cost.** Each such operand is looked up twice. MongoDB reads a `long` past 32 bits back plain, so a small result of one is still an `int`: a wrapper there would break programs that write only plain integers.
