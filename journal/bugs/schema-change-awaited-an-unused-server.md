# Each schema change awaited a server without a shard

Found by a review of the documented limits.

**Symptom.** With more PostgreSQL servers than row shards, each schema change took 3 s.

**Cause.** It waited for every server to record the catalog, which only a shard's leader does.

**Fix.** It waits only for the servers that have a shard.

**Tests.** `UnusedServerTest`.
