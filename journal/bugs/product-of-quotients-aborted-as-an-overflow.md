# A product of quotients aborted as an overflow

**Name:** `transactions6-6`. **Found by** a tester of transactions.

**Symptom.** Three months of interest on 150.00 aborted with `BOUND_VIOLATED`. So did `-1e150`, and `has` on a member `1e500`. A reference counted twice toward the limit on operands.

**Cause.** Any result of over 100 digits was an overflow, even if they were fraction digits or trailing zeros.

**Fix.** `Decimals` defines the range by value. Fraction digits past 100 are rounded off; a result that would lose integer digits or underflow is still an overflow. `has` accepts any number, and a reference counts once.

**Test.** `EvaluatorTest`, `ExactArithmeticTest`.
