# A change of owner switched a cluster to another internal schema

`recheck-postgres-2`, found by a tester of the PostgreSQL fixes.

**How it showed.** A cluster used `twofold_internal_HASH`. After `REASSIGN OWNED` gave its role `twofold_internal` too, its row shards stopped and reported lost rows.

**Cause.** A session selected [its schema](guard-versions-after-administration.md) by the role's privileges alone, and read the missing fence as 0.

**Fix.** A session prefers the usable schema that records its cluster.

**Test.** `PostgresDatabaseTest.clustersKeepTheirInternalSchemasWhenOneRoleOwnsBoth`.

**Cost.** For a role with several schemas, each selection queries them in turn; not measured.
