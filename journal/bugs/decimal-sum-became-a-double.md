# Additions turned a Decimal128 into a double

`imports7-2`, found by a tester of the fixes for values and imports. It is the rest of `values7-1`.

**Symptom.** With MongoDB, adding 0.16 and then 0.21 to the `$numberDecimal` 12.34 stored the double 12.71.

**Cause.** The decimal 12.50 is read back without a wrapper, so the second expression had read no `$numberDecimal`.

**Fix.** A `$numberDecimal` result that the store would read back without its wrapper loses its trailing zeros: 12.5 keeps the wrapper.

**Rejected.** Treating a plain 12.50 as a `$numberDecimal` would return wrappers to programs that write only plain JSON.

**Test.** `RuleWriteTest.decimalResultIsReadBackInItsWrapper`.

**Cost.** Such a result keeps its value and its type, but not its scale.

**Still open.** A decimal that is read back plain for another reason, such as a put of 12.50, still gives a result that is stored by its spelling. MongoDB holds the same value for both spellings of that put. `sumOfADecimalThatIsReadBackPlainIsADecimal` is expected to fail.
