# A role that acts as a replica skipped the adopted triggers

Found by a tester of the clients and connectors.

**Symptom.** With `session_replication_role = replica` for Twofold's role, a row that an adopted trigger rejects committed.

**Cause.** The triggers of a dry run's copy fired only in other sessions.

**Fix.** They always fire.

**Tests.** `UserCodeTest.triggerFiresForARoleThatActsAsAReplica`.
