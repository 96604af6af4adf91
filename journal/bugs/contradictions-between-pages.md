# Pages contradicted each other, and none bounded the time to an outcome

Entries: X1 to X15, and the missing 30 s of known bug 4. Found by the reader who listed the promises.

**Cause.** In most cases a summary had not followed a detail page. No code changed.

| Entry | The pages now say |
|---|---|
| X1 | Empty nodes wait for `cluster found`. |
| X2 | An unfinished import keeps its ids UNKNOWN, because their data is not yet written. |
| X3 | A resend that cannot be compared gets its outcome inside ID_CONFLICT. |
| X4, X5 | An external database holds the only copy of flushed data, and restricts values. |
| X6 | Clocks also drive the feed's retention, and its order of unrelated transactions. |
| X7, X8, X11 | The comments of the gRPC service agree with the API page. |
| X9, X10, X12 | The API page lists `abandon`'s reply, links to the further causes of LOCK_LOST, and gives a snapshot's lease. |
| X13 | A lagging disk hands over after about `election_timeout`. |
| X14 | An export of 0.1.0 has no outcomes. |
| X15 | `--alias` belongs to `issue certificate`. |

X2 to X6 narrow a summary to what the detail page already said.

**Test.** `InDoubtTest.idsResolveWithinThirtySecondsOfTheCoordinatorsRestartWithoutAnyStore` checks the bound that docs/guide/guarantees.md now states.
It passed without a fix, and has no load.
