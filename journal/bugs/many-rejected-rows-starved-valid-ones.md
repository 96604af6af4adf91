# Many rejected rows starved the valid ones behind them

A lead of a tester of the fixes for tables.

**Symptom.** PostgreSQL rejected about 100 committed rows of a shard, and valid rows behind them were never flushed.

**Cause.** The search for rejected rows has 60 statements, and each retry spent them on the same rows.

**Fix.** After the first rejected row, which the message names, it continues at a random one.

**Test.** `RejectedFlushTest.validRowsBehindManyRejectedOnesAreFlushed`.

**Limit.** A retry is one batch, so more rejected rows than fit a batch still hide those behind them until some are repaired.
