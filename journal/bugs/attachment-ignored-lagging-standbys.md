# An attachment ignored lagging standbys

A documented limit of 0.6.0, which `verify` first met.

**Symptom.** A standby that lacked a `table attach`, or the start of a finished `table detach`, was promoted, and all row shards stopped. `verify` kept both commands out of its standby's gap.

**Cause.** No replay can repeat the rows that other programs wrote before an attachment, and neither command looked at the standbys.

**Fix.** An attachment waits for every streaming physical standby before it guards its table, and again before it replies. A detachment waits before its table leaves the catalog.
`verify` pauses its standby instead of stopping it, and starts both commands in the gap. The simulator's standby may lack a detachment's start until that wait.

**Test.** `LaggingStandbyTest`. `StandbyPromotionTest` promotes a disconnected standby in each phase of an attachment, and asserts the replay or the stop; random seeds keep the two apart, since they end by demanding progress. One run of `verify --databases --faults PROMOTE_STANDBY --duration 60` had 2 promotions, 5 detachments and no violation.

**Cost.** A standby that lags by over 3 s delays both commands. The role needs `pg_read_all_stats` to see it.

**Limit.** A disconnected standby is invisible, and a failover between an attachment's record and its second wait still stops the shards. To replay there, the catalog would have to identify the guard that the standby has.

The first version omitted a standby in the state `catchup` (`last8-1`, found by a tester of the fixes): `standbyThatIsCatchingUpIsAwaited`.
The primary does not show [a cascading standby](attachment-ignored-a-cascading-standby.md).
