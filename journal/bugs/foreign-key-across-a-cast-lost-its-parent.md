# A foreign key across a cast let its parent be deleted

`reports6-6`, found by a tester of the reported features.

**Symptom.** A `timestamptz` column referenced a `timestamp` key, or a `real` one a `double precision` key. After the attachment a referenced row could be deleted.

**Cause.** The planner compared Twofold's types, and each pair maps to one of those.

**Fix.** It compares PostgreSQL's base types, and admits different ones only among integers and among strings.

**Tests.** `AttachedOriginTest.foreignKeyAcrossACastIsNotAttached`.

**Remaining limit.** Tables that 0.6.0 has attached so stay attached. The changelog says to detach them.
