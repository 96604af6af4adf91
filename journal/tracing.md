# Tracing without a cost for unsampled requests

**Problem.** `twofold_stage_duration_seconds` says which stage is slow in general, but not why one request of an application was.

| Option | Result |
|---|---|
| OpenTelemetry's gRPC instrumentation | It sees one call for a stream of millions of requests, and none of the stages. |
| Spans on each participant | The context would travel in every `Execute`, whose layout is on the check-in's path, and all nodes would need a collector. |
| The leader returns its timings with the reply | One exporter for each request, but a request whose leader fails would show nothing of that attempt. |
| The coordinator exports what it observes (chosen) | Only a forwarded request gains a trailing field. A vote's span cannot tell a lock wait from a slow sync. |

An unsampled request pays one null check at its gateway, one for each step and response, and 4 bytes in each of three objects.
The SDK's classes are not loaded unless an endpoint is configured. The options were compared by reasoning; only the last was built.

The context is a field of the request, and not of the stream's envelope, so that the client's resends carry it without further state.
A header is not copied into that field: a proxy may add it today, and a snapshot read passes its bytes on to nodes of 0.5.0, which refuse unknown fields.
