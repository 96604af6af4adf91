# Dry runs with triggers leaked the memory of a pooler's sessions

`review6-1`, found by a tester who reviewed release 0.6.0.

**Symptom.** Behind PgBouncer, PostgreSQL grew by about 45 KB for each write to a table with a trigger.

**Cause.** PL/pgSQL keeps a compiled function for each trigger until its session ends, and each pooled dry run creates its triggers. A direct session did so for each 2 MiB.

**Fix.** A full copy is truncated, which keeps its triggers. A pooled dry run with triggers ends its server session with a probability of 1 in 32, by leaving within its transaction. A count in the session would not outlast a pooler's `DISCARD ALL`, which frees none of that memory.

**Tests.** `UserCodeTest`: `poolersSessionEndsAfterSomeCopiesWithTriggers`, `fullCopyKeepsItsTriggers`.

**Cost.** A new connection for about every 32 such writes behind a pooler.
