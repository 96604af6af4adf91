# A dry run's copy kept PostgreSQL from freezing its database

`review6-2`, found by a tester who reviewed release 0.6.0.

**Symptom.** After one write with a dry run, no vacuum lowered the database's age.

**Cause.** Only its own session can vacuum a temporary table, and the pool never closed its last session.

**Fix.** A timer closes each session for dry runs after a minute, idle or not.

**Tests.** `DryRunSessionAgeTest`.

**Cost.** A busy session creates its copies again every minute.
