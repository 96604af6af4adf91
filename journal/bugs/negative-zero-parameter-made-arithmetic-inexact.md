# A negative zero parameter made arithmetic inexact

**Name:** `transactions6-3`. **Found by** a tester of transactions.

**Symptom.** With the JSON parameter `-0.0`, `0.1 + adjustment + 0.2` stored 0.30000000000000004.

**Cause.** Parameters were read like column values, among which negative zero and numbers of over 100 characters are `float64`.

**Fix.** A JSON parameter is an `int64` or a decimal, or INVALID.

**Test.** `JsonInputTest.parametersAreExact` and `parameterThatIsNoDecimalIsRefused`.

**Cost.** Some requests that 0.6.0 decided [conflict when they are resent](new-refusals-made-resends-conflict.md).
