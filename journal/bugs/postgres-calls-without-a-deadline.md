# Calls to PostgreSQL without a deadline

`reports-2`, found by a tester of earlier reports, and `postgres-7` with the missing login timeout, found by a tester of PostgreSQL.

**How it showed.** One stalled connection stopped a shard's flushes while `status` said `up`. A primary that hung during `table attach` blocked that coordinator's schema changes for good. A hung first host cost each new connection 35 s.

**Cause.** `socketTimeout` limits only reads, so a large flush could block in its write. Attaching turned the timeout off. The login used the 30 s of statements.

**Fix.** An update aborts its connection after `socketTimeout`, and a flush that takes 5 s is reported. An attach is aborted once a new connection does not find its session.
The login uses `connectTimeout` for each step. The driver's `loginTimeout` does not fit, because it covers all hosts together.
So does its `connectTimeout`: with the shorter login alone the test failed in one of two runs, because no time was left for the second host. Twofold now tries each host itself, starting with the last primary.

**Test.** `StalledSessionTest`.

**Cost.** A table's part of a flush, up to about 4 MiB, must be uploaded and applied within `socketTimeout`. An attach of over 30 s needs a second connection for a moment.
