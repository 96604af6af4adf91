# A handler hid a write that failed only for Twofold's role

The remainder of `tables7-1`, found by a tester of the fixes for tables.

**Symptom.** A default or a trigger inserted into a table under an exception handler. Only the application's search path or privileges reached that table. The transaction committed without the row.

**Cause.** The statement failed before it touched the table, which leaves neither a lock nor a count.

**Fix.** PostgreSQL ends a session's progress report when it rolls back a subtransaction, as each handler does. A dry run with a trigger or default now runs within a `COPY`, which afterwards looks for its own row in `pg_stat_progress_copy`.
If that is missing, and any function in the database has a handler outside an allowlist of errors in the data, the transaction aborts. The error itself is not available, and no search for the functions that a trigger reaches is involved.
With `track_activities = off` the row is always missing, so the functions alone decide.

**Tests.** In `UserCodeTest`, on PostgreSQL 15 and 18: `writeThatOnlyTheApplicationsSearchPathFindsIsNotDiscarded`, `writeThatTheRoleMayNotMakeIsNotDiscarded`, `serverThatReportsNoProgressHidesNoError` and `caughtErrorInTheDataAbortsNothing`.
PostgreSQL does not document the end of the report, so run them on each new major version.

**Cost.** Two more round trips for such a dry run, whose write is planned each time. A write aborts if a broad handler catches a harmless error, such as an unset `current_setting`. So does one whose narrow handler catches an error while an unrelated function has a broad one.

The first version took every `WHEN` after a handler for another, also in a comment or a `CASE` (`last8-2`, found by a tester of the fixes). Now it must have a handler's form. See `caughtErrorInTheDataAbortsNothing` and `commentsHideNoHandler`.
