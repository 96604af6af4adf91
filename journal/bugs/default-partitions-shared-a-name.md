# Two default partitions got one name

A lead of a reviewer of 0.6.0.

**Symptom.** Of two partitioned tables whose names share 47 characters, the second could not be attached with `--alter`.

**Cause.** The default partition's name was the truncated name of its table.

**Fix.** A truncated name ends with a hash of the whole one.

**Tests.** `AlterationsTest.tablesWhoseLongNamesBeginAlikeGetTheirOwnDefaultPartitions`.
