# A valid `OTEL_PROPAGATORS` kept a node from starting

Entry: `review6-7`. Found by a reviewer of the code.

**Symptom.** With `b3` in the variable the node exited, although it uses no propagator.

**Cause.** The SDK loads every named propagator.

**Fix.** The node overrides the variable. It also names `OTEL_EXPORTER_OTLP_PROTOCOL` if that is not OTLP over HTTP, and its default service name no longer hides one in `OTEL_RESOURCE_ATTRIBUTES`.

**Tests.** `OtlpTracerTest.propagatorsOfOtherApplicationsAreIgnored`.

**Cost.** None.
