# A trigger that one partition had disabled fired for it

`clients9-3`, found by a tester of the clients. Also in 0.6.0.

**Symptom.** Rows of that partition got the trigger's values, and after the detachment the trigger was enabled there.

**Cause.** The attachment read only the parent's state, and a dry run's copy has no partitions.

**Fix.** It refuses a trigger whose state on a partition differs from its parent's. It also refuses one that reads `pg_typeof(NEW)`, a reviewer's lead, since that is the copy's name.

**Tests.** `UserCodeTest.triggerThatADryRunWouldFireDifferentlyIsNotAttached`.

**Limit.** An attachment by 0.6.0 has already overwritten the partition's state.
