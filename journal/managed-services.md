# Settings and privileges of ordinary database servers

Each fault was first reproduced on 0.4.0 with real processes.

| Fault | Fix | Not chosen |
|---|---|---|
| `intarray` made an operator ambiguous. | Sessions have `search_path = pg_catalog`. | Qualifying that operator. Any function on the path with a closer signature, such as `unnest(int8[])`, could still replace ours. |
| Snapshots took all of a role's connections. | The pool keeps two from views, calls share them at the limit, and a snapshot that gets none is refused whole. | A fixed pool size, which would have to know the server's limit and the other nodes |
| `idle_session_timeout` ended pooled sessions. | Sessions turn it off, and one that was idle for a second is checked before use, for poolers and firewalls. | Repeating a failed call, which may have had its effect |
| `pg_terminate_backend` was revoked. | It is skipped. The session's idle timeout frees the same locks. | Requiring the privilege |
| A column change made adds and snapshots wait for an earlier add. | Only an attachment can replace rows, so only its version counts. | |
| The guard function was dropped, or rejected flushes. | An attachment finds it by name. A table with another function keeps its rows unflushed, so the fences advance. | |
| DNS failed for `mongodb+srv` at a start. | The URL is checked without DNS, and the client is created at its first use. | |
| `notablescan` | Every query names `_id` or hints its index. | |
| Another validator on one collection stopped all, but only after an unrelated drop. | The change stream includes `collMod`, and only that collection refuses transactions. | |

## A whole cluster on restricted servers

Nine nodes ran audited check-ins on local PostgreSQL 15 and MongoDB, set up with restrictions like those of RDS, Cloud SQL and Atlas. The services themselves were not tried.

| Restriction | Result |
|---|---|
| PostgreSQL: a role that owns no database and has no `TEMP`; only verified TLS, with SCRAM and channel binding; no control, WAL or signal functions | Works |
| Role defaults: timeouts of 100 ms for a statement, 10 ms for a lock, 200 ms in a transaction and 1 s when idle; serializable; `synchronous_commit = off`; `temp_file_limit = 0` | Works. With `work_mem = 64kB` too, the start fails with the server's message. |
| MongoDB: required TLS; SCRAM with `readWrite` and `dbAdmin`; no scripts; `notablescan`; 500 connections; transactions of 5 s, idle cursors of 2 s, and `defaultMaxTimeMS` of 200 | Works |
| `default_transaction_read_only`; `setUserWriteBlockMode` | The status shows the database as unavailable, and as up again once the restriction ends. |
| PgBouncer 1.18 in session mode | Works |
| A limit of 14 connections | Every schema change failed: it opened a session of its own, while the pools kept all 14 for ever. It now takes a pooled one, and a pool closes a surplus session after 5 s. |
| PgBouncer in transaction mode | Nodes ran each other's prepared statements, which have equal names. Two halted, one took its database for an older one, and other clients got `search_path = pg_catalog`. See [poolers](poolers.md). |
