# Additions turned a Decimal128 into a double

`imports7-2`, found by a tester of the fixes for values and imports. It is the rest of `values7-1`.

**Symptom.** With MongoDB, adding 0.16 and then 0.21 to the `$numberDecimal` 12.34 stored the double 12.71.

**Cause.** The decimal 12.50 is read back without a wrapper, so the second expression had read no `$numberDecimal`.

**Fix.** A `$numberDecimal` result that the store would read back without its wrapper loses its trailing zeros: 12.5 keeps the wrapper.
If an operand is a plain number that MongoDB holds as a decimal, as after a put of 12.50, the result gets a trailing zero where it would be a double: 12.710. Likewise a result of doubles loses its zeros, or else 12.34 + 0.16 would stay a decimal for good.

**Rejected.** Treating a plain 12.50 as a `$numberDecimal` would return wrappers to programs that write only plain JSON. MongoDB holds the same value for both spellings of that put.

**Tests.** `RuleWriteTest.decimalResultIsReadBackInItsWrapper`, and `MongoAttachmentTest.resultsOfExpressionsKeepTheStoredTypesOfTheirOperands` on a real server.
The second replaces `sumOfADecimalThatIsReadBackPlainIsADecimal`, which asked for the rejected wrapper.

**Cost.** With MongoDB, such a result keeps its value and its type, but not its scale.
