# A check that depends on the time zone failed a flush

`clients7-1`, found by a tester of the clients and connectors.

**Symptom.** A table with `CHECK (starts_at::text LIKE ...)` had a row from another time zone. An update of another column committed, and failed every flush.

**Cause.** A cast to text counted as immutable. A flush checks the whole row again, in UTC.

**Fix.** An attachment evaluates each check with a cast through text, of a domain too, on the stored rows, with a flush's settings. Later rows pass a dry run with the same settings.

**Tests.** `RejectedFlushTest.rowThatPassesItsCheckOnlyInItsOwnTimeZoneIsNotAttached`.

**Cost.** Such an attachment reads the table once more.
