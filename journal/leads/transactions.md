# Leads on transactions, expressions and indexes

| Lead | State |
|---|---|
| Probes of unique values run one after another, so a large write may time out. | Refuted by a run: a transaction that changed 1,000 unique values took 0.3 to 0.4 s on shared cores. An import was not run. |
| The coordinator decodes millions of probes without a reservation. | [Fixed](../bugs/listing-probes-exhausted-the-heap.md) |
| The losers of a race for a document's unique value deadlock on each retry. | [Fixed](../bugs/claims-of-a-documents-value-deadlocked-on-each-retry.md) |
| A lookup keeps its large rows in memory. | [Fixed](../bugs/lookups-kept-their-large-rows.md) |
| A reference counts twice toward the limit of operands. | Fixed: `EvaluatorTest.referenceCountsOnceTowardTheLimit` |
| `int` of a large `float64` is inexact. | [Fixed](../bugs/float-compared-as-its-shortest-decimal.md) |
| `has` aborts on a member that is a number out of range. | Fixed, by reading: `Evaluator.evaluatePresence` takes it for present |
| Each write walks all lookup locks of a dropped index. | [Fixed](../bugs/writes-walked-the-locks-of-a-dropped-index.md) |
| A huge exponent overflows in the conversion to BSON. | Refuted by reading: that line only formats a finite `double`. Such computations are also [caught](../bugs/document-computations-could-halt-a-node.md). |
| A selector loses its type, so a string indexes an array. | [Fixed](../bugs/selectors-lost-their-type.md) |
| `string` of a time pads its fraction, and `int('1.5')` truncates, unlike CEL. | No bug: programs rely on both, and [the guide](../../docs/guide/expressions.md) names them |
| A filter omits a wrapped number that a lookup returns. | [Fixed](../bugs/filter-omitted-a-wrapped-number.md) |
| A string bound of exactly 1,024 bytes is too large. | No bug: [the limits](../../docs/reference/limits.md) count its 2 further bytes |
| The queue of adds to large rows leaks admitted bytes. | Refuted by reading the present code: an admission replaces its branch's earlier one, and every branch ends in `RowParticipant.endBranch`, which removes it |
| A request with the JSON parameter `-0.0` that 0.7.0 decided is resent through a node of 0.6.0. | [Open](../../docs/reference/known-issues.md#schema-changes-and-maintenance), by reading: that node [binds it differently](../bugs/new-refusals-made-resends-conflict.md), and answers ID_CONFLICT with the `outcome` |

## The commit path

| Lead | State |
|---|---|
| One node's stall leaves a participant with a stale clock. | [Fixed](../bugs/pause-of-all-nodes-left-a-shard-refusing.md), for any number of nodes |
| A suspended coordinator's requests to its participants count as late. | [Fixed](../bugs/suspended-node-had-its-requests-refused.md) |
| A write group whose results pass 32 MiB needs one execution for each member. | Refuted by a run: 1,000 updates of one row that each read 200 KB, from 500 connections, took 9 to 10 s in groups and 8 to 12 s alone |
| Large results are dropped while their request waits over 10 s for a lock elsewhere. | Refuted by a run: such a request with a read of 1 MB committed after its wait of 12 s |
| A write group's limit omits its feed entries and results. | [Fixed](../bugs/write-group-of-wide-rows-exhausted-the-heap.md) |
