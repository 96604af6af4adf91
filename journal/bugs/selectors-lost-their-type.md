# A string indexed an array, and an integer named a member

A lead of a reviewer of the code and of a tester of clients.

**Symptom.** `document.stops['0']` read the first element, and `document.route[0]` the member `"0"`. CEL has errors for both.

**Cause.** The evaluator turned each selector into a token of a JSON Pointer.

**Fix.** A selector keeps its type. One that does not fit its container selects nothing, so the reference is `TYPE_MISMATCH`, and `has` is false.

**Test.** `RuleWriteTest.indexSelectsOnlyInAnArrayAndANameOnlyInAnObject`.

**Not changed.** `int('1.5')` is 1, although CEL refuses it. The manual of 0.6.0 says that `int` truncates, and a `numeric` that is held as text, such as `9.00`, needs that conversion. `EvaluatorTest.conversionReadsAStringAsADecimal` checks it.

**Cost.** An expression that used a number as the name of a member needs `string(n)`.
