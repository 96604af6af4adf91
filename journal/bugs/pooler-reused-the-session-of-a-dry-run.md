# A pooler reused the session of a dry run

**Symptom.** Behind a pooler that rolls back an abandoned transaction, PostgreSQL grew by 22 to 29 MiB for every 400 writes with a trigger.

**Cause.** A dry run ended the server's session only by leaving within a transaction, which PgBouncer alone answers by closing it.

**Fix.** `SqlSession.terminate` ends the backend with `pg_terminate_backend`, in a chained transaction that keeps the pooler on that session.
