# The dashboard was green beside a database problem

Entry: `tools4-5`, a remainder of [`dashboard-5`](dashboard-hides-a-database-outage.md). Found by a tester of the operator's tools. Fixed.

**Symptom.** While a PostgreSQL table was refused, or flushes failed for 65 s, the header was green. `status` exited with 1.

**Cause.** The header counted only databases that do not serve.

**Fix.** It also counts those that report a problem, as `status` does.

**Test.** "a problem of a database that still serves turns the header red" in `dashboard.test.js`.

**Cost.** None.
