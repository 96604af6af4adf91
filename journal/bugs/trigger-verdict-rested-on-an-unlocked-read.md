# A trigger's verdict rested on an unlocked read

`postgres6-18`, found by a tester of the PostgreSQL connector.

**Symptom.** A transaction put an item and its order. The order's trigger read the lagging table, and the client got its `RAISE` as `BOUND_VIOLATED`.

**Cause.** The dry run returned an error before it looked for other tables.

**Fix.** The write runs in a savepoint, and the access counts are compared after an error too.

**Tests.** `UserCodeTest.errorAfterAReadOfAnotherTableIsNoVerdict`.
