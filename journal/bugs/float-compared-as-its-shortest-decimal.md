# A float64 compared as its shortest decimal

**Name:** `reports6-1` and `clients7-7`. **Found by** a tester who followed up on reports, and a tester of the clients.

**Symptom.** A `float64` column was unequal to the number just stored in it, and `int` of 2^60 was 24 too much.

**Cause.** Comparisons and `int` converted a `float64` to its shortest decimal, while arithmetic converted the other operand to `float64`.

**Fix.** A comparison uses the wider type. `int` and the rounding functions take the exact value of a `float64` without a fraction. Any other keeps its shortest decimal, which lies between the same integers; its exact value would make `math.floor(x, 2)` of 0.29 give 0.28.

**Test.** `EvaluatorTest.conditionIsTrue`, `ExactArithmeticTest`.
