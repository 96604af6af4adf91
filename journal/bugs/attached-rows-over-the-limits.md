# `table attach` accepted rows over the limits

`postgres-10`, found by a tester of PostgreSQL.

**How it showed.** A row whose key had 600 zero bytes was attached, but could not be read by key, and its export could not be imported. A value of exactly 1 MiB could not be updated.

**Cause.** The attachment measured raw lengths, and requests measure the encoding.

**Fix.** Both use `RowLimits`. PostgreSQL selects the rows whose raw size is near a limit, and the node encodes those, 32 at a time.

**Tests.** `AttachTableTest`: `keyThatExceedsTheLimitOnceEncodedIsRefused`, `keyAndRowJustWithinTheLimitsAreAttached`, and two cases of `refusalNamesTheObstacleAndLeavesTheTableOpen`.

**Cost.** One more pass over a table with `text` or `bytea` columns. A table that an earlier release attached keeps such rows.
