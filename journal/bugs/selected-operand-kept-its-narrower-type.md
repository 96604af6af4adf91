# A selected operand kept its narrower type

**Name:** `transactions6-2`. **Found by** a tester of transactions.

**Symptom.** `math.least(150.00, 100) / 8` committed 12.00, and `math.greatest` of a timestamp and two strings chose the earlier string. `(amount > cap ? cap : amount) / 8` truncated in the same way.

**Cause.** Both functions and the conditional returned the selected operand unconverted, so the data decided the result's type.

**Fix.** The functions convert all arguments to their common type first. A conditional infers the numeric type of the branch that it skips, from literals, parameters, declared column types and the document's members.

**Test.** `EvaluatorTest.conditionIsTrue`, and `ExactArithmeticTest`, which compares 20,000 random expressions in random spellings with the guide's rules on unbounded numbers.

**Cost.** An expression that relied on the narrower type, for `%` or a truncating division, needs `int(...)`.
