# A former primary without the WAL functions was used again

A documented limit of 0.6.0.

**Symptom.** Where `pg_walfile_name()` was missing or revoked, the shards returned to a former primary that started again, and stopped once it was replaced after the replay window.

**Cause.** That function was the only source of the server's timeline.

**Fix.** Without it the timeline is the higher of those in `pg_control_recovery()` and `pg_control_checkpoint()`. The checkpoint's alone is the old one until the first checkpoint after the promotion ends.

**Tests.** `ListedStandbyTest.formerPrimaryIsRefusedWithoutTheWalFunctions`.

**Limit.** A role that may call none of these cannot tell a former primary from a promoted standby that lags, since both have the same data. `formerPrimaryIsRefusedWithoutAReadableTimeline` is expected to fail.
