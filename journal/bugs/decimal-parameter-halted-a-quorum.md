# A decimal parameter halted a quorum

**Name:** `transactions6-1`. **Found by** a tester of transactions.

**Symptom.** A `row.update` with the parameter `100e2147483647` halted its shard's leader, and after the resend the successor too.

**Cause.** Literals and stored numbers were checked against the range of decimals, and parameters were not. `stripTrailingZeros` then overflowed the scale, and nothing on an event loop catches.

**Fix.** The gateway refuses such a parameter, and the shard checks each number that it reads, since a gateway of 0.6.0 forwards any. The row store also catches exceptions around its pure computations (writes, checks, expressions, filters and index keys), logs them and aborts the transaction. The gateway does the same around the binding of a request, which it refuses. The simulator fails on such a catch.

**Test.** `EvaluatorTest.parameterOutOfRangeIsRefusedByTheGatewayAndTheShard`. `ExtremeValueTest` sends 30,000 operations with extreme values through a row shard.

**Cost.** A parameter such as `1e500`, which an expression could copy into a document, is INVALID.
