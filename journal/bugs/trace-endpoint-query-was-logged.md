# A credential in the query of a trace endpoint was logged

Entry: `clients8-3`. Found by a tester of the clients.

**Symptom.** With `?api_key=...` in an OTLP endpoint, the node exited and logged that query.

**Cause.** The check of `clients6-7` accepted a query or fragment. The SDK then refused it, and quoted it.

**Fix.** The check refuses both, and names only the variable.

**Tests.** `OtlpTracerTest.invalidVariableIsNamedWithoutItsValue`.

**Cost.** None.
