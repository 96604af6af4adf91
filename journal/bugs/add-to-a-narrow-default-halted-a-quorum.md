# An add to a narrow computed default halted a quorum

`clients8-1` and `clients8-6`, found by a tester of the clients.

**Symptom.** A `row.add` with `create` halted the shard's leader, and its resend the next, if a computed default was `integer`, `smallint` or `real`. It aborted if only the defaults violated a domain or a generated column.

**Cause.** The dry run for the defaults inserted a whole row, and read its columns without a cast. Any unchecked exception of a database call halted the node.

**Fix.** That dry run only evaluates the defaults of the added columns. An unchecked exception of a call is logged, and aborts a dry run or fails any other call, which is repeated. MongoDB's calls are futures, which already caught it.
`RelayingLoop` now passes such a report on, so that the simulator fails on it.

**Tests.** `ComputedDefaultTest.addCreatesARowFromDefaultsOfNarrowTypes`, `RejectedFlushTest.unexpectedFailureOfACallHaltsNoNode`.
