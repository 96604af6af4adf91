# A blocked standard error or audit file stopped the loops

**Symptom.** With a full pipe on two nodes of three, nothing committed from the next election on, and `/health` answered 200. An administrative call to a node with a frozen disk got no reply, and blocked other requests.

**Cause.** Both logs were written on the calling thread, under a lock. The health endpoints read what the loops had last published.

**Fix.** A node replaces `System.err` by a bounded queue. Logback's asynchronous appender would have missed gRPC, which logs through `java.util.logging`. A halt waits 1 s for the queue.
Audit entries have two writer threads, and a call is refused unless its entry is written within 3 s. `/health` and `/ready` wait for a task on each loop.

**Test.** `QueuedOutputTest`, `AuditLogTest`.

**Cost.** A refusal's audit line can follow its reply. An embedded node logs through its application's appenders.
