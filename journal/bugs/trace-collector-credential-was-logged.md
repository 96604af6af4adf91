# The node logged the trace collector's credential

Entry: `clients6-7`. Found by a tester of the clients.

**Symptom.** With a line break in `OTEL_EXPORTER_OTLP_HEADERS`, each export logged the whole header. An endpoint with a password and no scheme was printed at the start.

**Cause.** The libraries quote the values that they reject.

**Fix.** `ExporterSettings` checks endpoints and headers at the start with the same parsers, and names only the variable.

**Tests.** `OtlpTracerTest.invalidVariableIsNamedWithoutItsValue`.

**Cost.** A node with such a header no longer starts.
