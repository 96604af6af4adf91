# A cached plan hid a trigger's read of another table

`review6-6`, found by a tester who reviewed release 0.6.0.

**Symptom.** A trigger read a tariff through a function that was declared `IMMUTABLE`. The first insert aborted, and later ones committed with the old tariff.

**Cause.** PostgreSQL folded the result into a plan that outlasted the rollback.

**Fix.** A session ends after a user's code has used another table, or has ended without a verdict. Behind a pooler, whose sessions other clients share, each such dry run also discards the plans first.

**Tests.** `UserCodeTest.readThatAPlanHasCachedAbortsEveryWrite`.

**Cost.** Each write that aborts for this reason costs a new connection.
