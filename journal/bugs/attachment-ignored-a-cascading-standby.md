# An attachment ignored a cascading standby

A lead of a reader of [the wait for standbys](attachment-ignored-lagging-standbys.md).

**Symptom.** An attachment replied while a standby that follows another one lacked it. So it did with any standby, for a role without `pg_read_all_stats`. That standby's promotion would stop the row shards.

**Cause.** The wait asked only the primary's `pg_stat_replication`.

**Fix.** It also asks each other host of the URL for its received position, which needs no privilege. A host that does not answer within a second, or that does not stream, is skipped.

**Tests.** `ListedStandbyTest`: `standbyThatThePrimaryDoesNotShowIsAwaited`, which hides a direct standby, and `unreachableHostIsNotAwaited`.

**Cost.** One connection to each other host for each wait, and up to a second for each that does not answer.

**Limit.** A cascading standby outside the URL is not awaited.
