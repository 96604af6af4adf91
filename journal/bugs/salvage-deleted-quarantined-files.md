# A salvage deleted quarantined files

`core6-10`, found by a tester of the core.

**Symptom.** Within 10 s of a salvage, `row-0.damaged`, the last copy of that shard, was gone.

**Cause.** A replica without a stall counted as copied from a peer, but a salvage ends the stall without a copy. The files of a damaged log had the same rule.

**Fix.** A salvaged node deletes neither. During a recovery it deletes no unlisted checkpoint either.

**Tests.** `LastCopyTest.salvageKeepsTheQuarantinedCheckpoints`, and the test of `core6-3` for the log.

**Cost.** None.
