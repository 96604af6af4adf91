# The clean-up of trials dropped a running cluster's tables

`postgres-6`, found by a tester of PostgreSQL.

**How it showed.** `local start` dropped an attached table with 1,000 rows of a running cluster whose `cluster_id` was `temporary-depots`.

**Cause.** A trial was known only by the prefix `temporary-`, which any configuration may use. MongoDB had the same test.

**Fix.** A trial's id ends with a CRC-32C of the rest, and only such an id is cleaned up, in both stores. Requiring a UUID after the prefix was not enough, since a script could write that too.

**Test.** `DatabaseSetupTest.onlyAGeneratedIdMarksAClusterAsTemporary`.

**Cost.** What a trial of an earlier release left in a database is no longer dropped.
