# Leads on clients, interfaces and permissions

| Lead | State |
|---|---|
| A waiting addition of a constraint accepts another index of its name. | [Fixed](../bugs/addition-accepted-another-index-of-its-name.md), in code that tables and collections share |
| A `read` token fills a row's lock queue. | [Fixed](../bugs/readers-filled-a-writers-queue.md) |
| A `read` token holds all snapshots, and so delays the checks of constraints. | [Fixed](../bugs/clients-used-up-the-snapshots-of-checks.md) |
| The audit log has an archive URL's secret, and lacks the retention. | [Fixed](../bugs/audit-log-omitted-refusals-and-kept-a-secret.md) |
| A JSON parameter of over 100 characters becomes a `float64`. | [Fixed](../bugs/negative-zero-parameter-made-arithmetic-inexact.md) |
| A scoped token's `import --abort` succeeds without effect. | [Fixed](../bugs/scoped-catalog-lacked-its-own-policies.md) |
| A `read` token's waiting requests fill the pool of requests. | Refuted by a run: while 115 connections sent batches of reads of locked rows, of which 10,000 waited, all 65 writes committed. Forwarded calls were not run. |
| A scoped token's errors have one message, so its keys share one probe of the retry budget. | Fixed, by reading: `Scope.omitMessage` keeps different messages different |
| The client takes a new change token for a new index, against the manual. | No bug: an addition destroys nothing, and [the manual](../../docs/guide/schemas.md#changes) now lists it |
| After two restores under new cluster ids, a client of the first gets RETRY instead of `HISTORY_CHANGED`. | No bug: the node knows neither that client's cluster id nor its history, as with any other cluster at a reused address. The error names the `cluster_id`. |
| A built collision of fingerprints releases another scope's results. | [Fixed](../bugs/built-collision-was-answered-as-a-duplicate.md) |
| Bytes that are no protobuf message log a stack trace. | [Fixed](../bugs/malformed-message-logged-a-stack-trace.md) |
| A `traceparent` of a later version gets no span. | [Fixed](../bugs/later-traceparent-version-was-ignored.md) |
| `tracestate` is not exported. | No bug: nothing promises it, and [the manual](../../docs/operations/tracing.md) says that it is ignored |
| A call does not probe a node that has refused it once and has started since. | No bug, by reading: the call asks it again in its turn, after the tries of the silent addresses, as in 0.6.0. [Probing it](../bugs/silent-addresses-used-up-the-connect-timeout.md) let a near node displace every try to a distant one. |
| `close()` of the Java client while it connects can log a `RejectedExecutionException`. | Not examined |
