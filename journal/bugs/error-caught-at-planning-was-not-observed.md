# An error that was caught at planning was not observed

A lead of a reader of the fix for handlers that hide a failed statement.

**Symptom.** An `IMMUTABLE` function read a table that only the application's search path finds, and its handler returned 0. As a default it committed that 0. In a trigger it aborted a session's first write, and the later ones committed.

**Cause.** The planner calls such a function. For a default that precedes the `COPY`'s progress report, and a trigger's cached plan keeps the result.

**Fix.** A default that calls a user's function is first planned within an observed `COPY`. A dry run that fails, or that has caught an error, discards its session's plans.

**Tests.** `UserCodeTest.errorThatIsCaughtWhileAStatementIsPlannedIsNotDiscarded`. Each half failed without its fix.

**Cost.** One more round trip for a dry run with a computed default, and three if that calls a user's function. The dry run after one that a trigger or default has rejected plans its statements again. The time was not measured.
